// Usage: wait_for_input poll|epoll|select|thread. Waits for stdin in that way.
#include <poll.h>
#include <pthread.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/select.h>
#include <unistd.h>

static void* read_byte(void* destination) { return read(STDIN_FILENO, destination, 1) == 1 ? destination : NULL; }

int main(int argument_count, char** arguments) {
  if (argument_count != 2) return 2;
  if (strcmp(arguments[1], "poll") == 0) return poll(&(struct pollfd){.fd = STDIN_FILENO, .events = POLLIN}, 1, -1) < 0;
  if (strcmp(arguments[1], "select") == 0) {
    fd_set descriptors;
    FD_ZERO(&descriptors);
    FD_SET(STDIN_FILENO, &descriptors);
    return select(STDIN_FILENO + 1, &descriptors, NULL, NULL, NULL) < 0;
  }
  if (strcmp(arguments[1], "epoll") == 0) {
    const int descriptor = epoll_create1(0);
    struct epoll_event event = {.events = EPOLLIN};
    return epoll_ctl(descriptor, EPOLL_CTL_ADD, STDIN_FILENO, &event) < 0 || epoll_wait(descriptor, &event, 1, -1) < 0;
  }
  char byte = 0;
  pthread_t thread;
  return pthread_create(&thread, NULL, read_byte, &byte) != 0 || pthread_join(thread, NULL) != 0;
}
