! The MPI calls of each Fortran benchmark step, compiled once for mpif.h and once for mpi_f08. main.cpp writes and checks
! the data and times the steps. Sections use what a program would write for the binding in use.
module steps
  use, intrinsic :: iso_c_binding, only: c_double, c_int
#ifdef USE_F08
  use mpi_f08
  implicit none
#define REQUEST_TYPE type(MPI_Request)
#else
  implicit none
  include 'mpif.h'
#define REQUEST_TYPE integer
#endif
  private

contains

  subroutine send_array(words, count, peer) bind(C)
    integer(c_int), value :: count, peer
    real(c_double), intent(in) :: words(count)
    integer :: ierror
    call MPI_Send(words, count, MPI_REAL8, peer, 0, MPI_COMM_WORLD, ierror)
  end subroutine

  subroutine receive_array(words, count, peer) bind(C)
    integer(c_int), value :: count, peer
    real(c_double) :: words(count)
    integer :: ierror
    call MPI_Recv(words, count, MPI_REAL8, peer, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierror)
  end subroutine

  ! Sends the first half of each column.
  subroutine send_section(words, row_count, column_count, peer) bind(C)
    integer(c_int), value :: row_count, column_count, peer
    real(c_double), intent(in) :: words(2 * row_count, column_count)
    integer :: ierror
    call MPI_Send(words(:row_count, :), row_count * column_count, MPI_REAL8, peer, 0, MPI_COMM_WORLD, ierror)
  end subroutine

  subroutine receive_section(words, row_count, column_count, peer) bind(C)
    integer(c_int), value :: row_count, column_count, peer
    real(c_double) :: words(2 * row_count, column_count)
    integer :: ierror
    call MPI_Recv(words(:row_count, :), row_count * column_count, MPI_REAL8, peer, 0, MPI_COMM_WORLD, &
                  MPI_STATUS_IGNORE, ierror)
  end subroutine

  subroutine sum_arrays(input, output, count) bind(C)
    integer(c_int), value :: count
    real(c_double), intent(in) :: input(count)
    real(c_double) :: output(count)
    integer :: ierror
    call MPI_Allreduce(input, output, count, MPI_REAL8, MPI_SUM, MPI_COMM_WORLD, ierror)
  end subroutine

  ! Message i has the words from offsets(i) + 1 to offsets(i + 1) in both arrays.
  subroutine exchange_messages(outgoing, incoming, message_count, offsets, sources, destinations) bind(C)
    integer(c_int), value :: message_count
    real(c_double), asynchronous :: outgoing(*), incoming(*)
    integer(c_int), intent(in) :: offsets(message_count + 1), sources(message_count), destinations(message_count)
    REQUEST_TYPE :: requests(2 * message_count)
    integer :: tag, ierror
    do tag = 1, message_count
      call MPI_Irecv(incoming(offsets(tag) + 1:offsets(tag + 1)), offsets(tag + 1) - offsets(tag), MPI_REAL8, &
                     sources(tag), tag, MPI_COMM_WORLD, requests(tag), ierror)
    end do
    do tag = 1, message_count
      call MPI_Isend(outgoing(offsets(tag) + 1:offsets(tag + 1)), offsets(tag + 1) - offsets(tag), MPI_REAL8, &
                     destinations(tag), tag, MPI_COMM_WORLD, requests(message_count + tag), ierror)
    end do
    call MPI_Waitall(2 * message_count, requests, MPI_STATUSES_IGNORE, ierror)
  end subroutine

  ! Fills the ghost faces of a cube. Direction 2 * d - 1 is downwards in dimension d, and direction 2 * d upwards.
  ! A library without MPI_SUBARRAYS_SUPPORTED accepts sections in blocking calls only.
  subroutine exchange_sections(field, edge, sources, destinations) bind(C)
    integer(c_int), value :: edge
    real(c_double), asynchronous :: field(0:edge + 1, 0:edge + 1, 0:edge + 1)
    integer(c_int), intent(in) :: sources(6), destinations(6)
#ifdef USE_F08
    type(MPI_Request) :: requests(12)
#endif
    integer :: tag, dimension, first(3), last(3), ghost_first(3), ghost_last(3), ierror
    do tag = 1, 6
      dimension = (tag + 1) / 2
      first = 1
      last = edge
      ghost_first = first
      ghost_last = last
      first(dimension) = merge(1, edge, mod(tag, 2) == 1)
      last(dimension) = first(dimension)
      ghost_first(dimension) = merge(edge + 1, 0, mod(tag, 2) == 1)
      ghost_last(dimension) = ghost_first(dimension)
#define FACE field(first(1):last(1), first(2):last(2), first(3):last(3))
#define GHOSTS field(ghost_first(1):ghost_last(1), ghost_first(2):ghost_last(2), ghost_first(3):ghost_last(3))
#ifdef USE_F08
      if (MPI_SUBARRAYS_SUPPORTED) then
        call MPI_Irecv(GHOSTS, &
                       edge**2, MPI_REAL8, sources(tag), tag, MPI_COMM_WORLD, requests(tag))
        call MPI_Isend(FACE, &
                       edge**2, MPI_REAL8, destinations(tag), tag, MPI_COMM_WORLD, requests(6 + tag))
        if (tag == 6) call MPI_Waitall(12, requests, MPI_STATUSES_IGNORE)
        cycle
      end if
#endif
      call MPI_Sendrecv(FACE, &
                        edge**2, MPI_REAL8, destinations(tag), tag, &
                        GHOSTS, &
                        edge**2, MPI_REAL8, sources(tag), tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierror)
    end do
  end subroutine

end module
