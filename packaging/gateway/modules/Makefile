# The modules that Ganesha and Samba load on a gateway. They need only the C library's headers.
#
#   make OUT=DIR         builds them into DIR
#   sudo make install    puts them where the shipped configurations look, as the packages do

OUT ?= ../../../target/gateway
CFLAGS ?= -O2 -Wall -Wextra

all: $(OUT)/ganesha.so $(OUT)/samba.so

$(OUT)/ganesha.so: found.c
$(OUT)/samba.so: births.c flushes.c opens.c orphans.c ranges.c requests.c sharers.c stand_ins.c times.c

$(OUT)/%.so: %.c flocks.c rebind.c $(wildcard *.h)
	mkdir -p $(OUT)
	$(CC) $(CFLAGS) -std=gnu11 -D_GNU_SOURCE -shared -fPIC -fvisibility=hidden -Wl,-z,relro,-z,now,-z,nodelete -o $@ $(filter %.c,$^) -ldl -pthread

install: all
	install -Dm644 -t $(DESTDIR)/usr/lib/allmend $(OUT)/ganesha.so $(OUT)/samba.so

.PHONY: all install
