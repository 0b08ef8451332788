#include "rebind.h"

#include <dlfcn.h>
#include <link.h>
#include <stdint.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

_Static_assert(sizeof(void *) == 8, "only 64-bit relocations are read");

// An entry of the library's dynamic section, or 0.
static uintptr_t number(const struct link_map *library, Elf64_Sxword tag)
{
    const Elf64_Dyn *entry = library->l_ld;
    while (entry->d_tag != DT_NULL && entry->d_tag != tag)
        entry++;
    return entry->d_tag == tag ? entry->d_un.d_val : 0;
}

// The loader has made these absolute only where that section can be written.
static const void *address(const struct link_map *library, Elf64_Sxword tag)
{
    uintptr_t value = number(library, tag);
    return (const void *)(value < library->l_addr ? library->l_addr + value : value);
}

// Where the library keeps the address of the function `name`.
static void **slot_of(const struct link_map *library, const char *name)
{
    const Elf64_Rela *calls = address(library, DT_JMPREL);
    const Elf64_Sym *symbols = address(library, DT_SYMTAB);
    const char *names = address(library, DT_STRTAB);
    size_t count = number(library, DT_PLTREL) == DT_RELA ? number(library, DT_PLTRELSZ) / sizeof *calls : 0;
    for (size_t i = 0; i < count; i++)
        if (strcmp(names + symbols[ELF64_R_SYM(calls[i].r_info)].st_name, name) == 0)
            return (void **)(library->l_addr + calls[i].r_offset);
    return NULL;
}

// A library that a server has loaded by itself keeps its own functions out of the common scope.
static void *function_of(const struct link_map *library, const char *name)
{
    void *function = dlsym(RTLD_DEFAULT, name), *loaded = function ? NULL : dlopen(library->l_name, RTLD_LAZY | RTLD_NOLOAD);
    if (loaded) {
        function = dlsym(loaded, name);
        dlclose(loaded);
    }
    return function;
}

static int protect(void **slot, int rights)
{
    uintptr_t page = sysconf(_SC_PAGESIZE);
    return mprotect((void *)((uintptr_t)slot & -page), page, rights);
}

// Whether the slot, which is given as `wanted`, lies in a page of this library that the loader has made read-only.
static int is_sealed(struct dl_phdr_info *library, size_t size, void *wanted)
{
    (void)size;
    uintptr_t page = sysconf(_SC_PAGESIZE), slot = (uintptr_t)wanted;
    for (const Elf64_Phdr *part = library->dlpi_phdr; part < library->dlpi_phdr + library->dlpi_phnum; part++) {
        uintptr_t start = library->dlpi_addr + part->p_vaddr;
        if (part->p_type == PT_GNU_RELRO && slot >= (start & -page) && slot < ((start + part->p_memsz) & -page))
            return 1;
    }
    return 0;
}

bool rebind(const void *member, const struct rebinding *all, size_t count)
{
    Dl_info place;
    struct link_map *library;
    if (!dladdr1(member, &place, (void **)&library, RTLD_DL_LINKMAP))
        return false;
    for (size_t i = 0; i < count; i++) {
        void **slot = slot_of(library, all[i].name);
        if (!slot || !function_of(library, all[i].name) || protect(slot, PROT_READ | PROT_WRITE) != 0)
            return false;
    }
    for (size_t i = 0; i < count; i++) {
        // The slot itself may not have been resolved yet.
        void *theirs = function_of(library, all[i].name);
        if (all[i].theirs)
            memcpy(all[i].theirs, &theirs, sizeof theirs);
        *slot_of(library, all[i].name) = all[i].ours;
    }
    for (size_t i = 0; i < count; i++) {
        void **slot = slot_of(library, all[i].name);
        if (dl_iterate_phdr(is_sealed, slot))
            protect(slot, PROT_READ);
    }
    return true;
}
