// Sends every packet that enters a TUN device back out of it after a delay, and loses a share.
// Several of these share one device, each with some of the connections.
// Usage: line DEVICE DELAY_MS LOSS_PERCENT
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>

enum { MTU = 1500, PACKETS_MAX = 1 << 16, READS_PER_ROUND = 256 };

static struct packet {
    double due_ms;
    ssize_t length;
    char bytes[MTU];
} queue[PACKETS_MAX];

static double now_ms(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}

int main(int count, char **words) {
    if (count != 4) errx(2, "usage: line DEVICE DELAY_MS LOSS_PERCENT");
    double delay_ms = atof(words[2]), loss = atof(words[3]) / 100;
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE};
    snprintf(request.ifr_name, IFNAMSIZ, "%s", words[1]);
    struct pollfd device = {.fd = open("/dev/net/tun", O_RDWR | O_NONBLOCK), .events = POLLIN};
    if (device.fd < 0 || ioctl(device.fd, TUNSETIFF, &request) < 0) err(1, "%s", words[1]);

    srand48(getpid());
    for (size_t first = 0, end = 0;;) {
        for (int reads = 0; reads < READS_PER_ROUND && end - first < PACKETS_MAX; reads++) {
            struct packet *packet = &queue[end % PACKETS_MAX];
            if ((packet->length = read(device.fd, packet->bytes, MTU)) <= 0) break;
            packet->due_ms = now_ms() + delay_ms;
            end += drand48() >= loss;
        }
        for (double now = now_ms(); first < end && queue[first % PACKETS_MAX].due_ms <= now; first++) {
            struct packet *packet = &queue[first % PACKETS_MAX];
            if (write(device.fd, packet->bytes, packet->length) < 0) err(1, "write");
        }
        poll(&device, 1, 1);
    }
}
