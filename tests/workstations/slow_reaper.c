// Preloaded into Ganesha. It stands in for a busy machine, on which the thread that closes idle files stands still after an unlock.

#include <dlfcn.h>
#include <pthread.h>
#include <string.h>
#include <unistd.h>

int pthread_mutex_unlock(pthread_mutex_t *mutex)
{
    static typeof(pthread_mutex_unlock) *unlock;
    static char *reaper;
    if (!unlock) {
        unlock = dlsym(RTLD_NEXT, "pthread_mutex_unlock");
        reaper = dlsym(RTLD_DEFAULT, "fsal_start_fd_work");
    }
    int result = unlock(mutex);
    Dl_info place;
    char *caller = __builtin_return_address(0);
    if (caller > reaper && caller < reaper + 4096 && dladdr(caller, &place) && place.dli_saddr == reaper)
        usleep(10000);
    return result;
}
