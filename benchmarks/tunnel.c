// Carries one emulated machine's packets in user space, as an overlay network does, and delays them.
//
//     tunnel NAME MICROSECONDS
//
// It makes the device NAME here and eth0 in the network namespace NAME, and prints a line once they exist. While it is
// stopped, the machine neither sends nor acknowledges anything. capped_links.py builds and starts it.

#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

#define SECOND 1000000000L

struct packet {
    struct packet *next;
    long due;
    int to, bytes;
    char data[];
};

static long now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * SECOND + time.tv_nsec;
}

static struct pollfd tap(const char *name) {
    struct ifreq request = {.ifr_flags = IFF_TAP | IFF_NO_PI};
    strncpy(request.ifr_name, name, IFNAMSIZ - 1);
    int device = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
    if (device < 0 || ioctl(device, TUNSETIFF, &request)) err(1, "cannot make %s", name);
    return (struct pollfd){device, POLLIN, 0};
}

int main(int count, char **words) {
    if (count != 3) errx(2, "usage: tunnel NAME MICROSECONDS");
    static char path[64], room[1 << 16];
    struct pollfd ends[2] = {tap(words[1])};
    snprintf(path, sizeof path, "/run/netns/%s", words[1]);
    if (setns(open(path, O_RDONLY), CLONE_NEWNET)) err(1, "cannot enter %s", path);
    ends[1] = tap("eth0");
    puts("ready");
    fflush(stdout);

    struct packet *first = NULL, **last = &first;
    for (long delay = 1000 * atol(words[2]);;) {
        while (first && first->due <= now()) {
            struct packet *sent = first;
            // A packet that the device refuses is lost, as on any network.
            (void)!write(sent->to, sent->data, sent->bytes);
            if (!(first = sent->next)) last = &first;
            free(sent);
        }
        long wait = first ? first->due - now() : SECOND;
        if (wait > 0) ppoll(ends, 2, &(struct timespec){wait / SECOND, wait % SECOND}, NULL);
        for (int end = 0, bytes; end < 2; end++)
            while ((bytes = read(ends[end].fd, room, sizeof room)) > 0) {
                if (!(*last = malloc(sizeof **last + bytes))) err(1, "cannot hold a packet");
                **last = (struct packet){NULL, now() + delay, ends[1 - end].fd, bytes};
                memcpy((*last)->data, room, bytes);
                last = &(*last)->next;
            }
    }
}
