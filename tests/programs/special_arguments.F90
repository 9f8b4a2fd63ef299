! A shared library that uses every special argument. BINDING is 1 for mpif.h, 2 for mpi and 3 for mpi_f08.
! PADDING shifts its static variables.
#if BINDING == 3
#define HANDLE(name) type(name)
#else
#define HANDLE(name) integer
#endif
! Returns the number of failed checks.
integer(c_int) function run_checks() bind(C)
  use, intrinsic :: iso_c_binding
#if BINDING == 3
  use mpi_f08
#elif BINDING == 2
  use mpi
#endif
  implicit none
#if BINDING == 1
  include 'mpif.h'
#endif
  integer, save, volatile :: static_values(PADDING)
  integer, volatile :: value
  integer :: rank_count, ierror, key, degree, no_ranks(1)
  integer(MPI_ADDRESS_KIND) :: addresses(1), attribute
  logical :: is_weighted, is_set
  HANDLE(MPI_Request) :: requests(1)
  HANDLE(MPI_Datatype) :: datatype
  HANDLE(MPI_Comm) :: comm
#if BINDING == 3
  type(c_ptr) :: buffer
#else
  integer(c_intptr_t) :: buffer
#endif

  run_checks = 0
  call MPI_Comm_size(MPI_COMM_WORLD, rank_count, ierror)
  value = 1
  call MPI_Allreduce(MPI_IN_PLACE, value, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
  call check(value == rank_count, 'MPI_IN_PLACE')
  call MPI_Iallreduce(MPI_IN_PLACE, value, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, requests(1), ierror)
  call MPI_Wait(requests(1), MPI_STATUS_IGNORE, ierror)
  call check(value == rank_count**2, 'nonblocking MPI_IN_PLACE')
  call check(all(transfer(MPI_STATUS_IGNORE, [0]) == 0), 'MPI_STATUS_IGNORE')
  call MPI_Irecv(value, 1, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_WORLD, requests(1), ierror)
  call MPI_Waitall(1, requests, MPI_STATUSES_IGNORE, ierror)
  call check(all(transfer(MPI_STATUSES_IGNORE, [0]) == 0), 'MPI_STATUSES_IGNORE')

  static_values = 3
  do key = 1, PADDING
    call MPI_Allreduce(static_values(key), value, 1, MPI_INTEGER, MPI_SUM, MPI_COMM_SELF, ierror)
    call check(value == 3, 'an ordinary static variable')
    value = 0
  end do

  call MPI_Get_address(value, addresses(1), ierror)
  call MPI_Type_create_hindexed(1, [1], addresses, MPI_INTEGER, datatype, ierror)
  call MPI_Type_commit(datatype, ierror)
  call MPI_Allgather(7, 1, MPI_INTEGER, MPI_BOTTOM, 1, datatype, MPI_COMM_SELF, ierror)
  call check(value == 7, 'MPI_BOTTOM')
  call MPI_Type_free(datatype, ierror)

  call MPI_Buffer_attach(MPI_BUFFER_AUTOMATIC, 0, ierror)
  call MPI_Bsend(8, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
  call MPI_Recv(value, 1, MPI_INTEGER, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ierror)
  call check(value == 8, 'MPI_BUFFER_AUTOMATIC')
  call MPI_Buffer_detach(buffer, degree, ierror)

  call MPI_Dist_graph_create_adjacent(MPI_COMM_SELF, 0, no_ranks, MPI_UNWEIGHTED, 0, no_ranks, MPI_UNWEIGHTED, &
    MPI_INFO_NULL, .false., comm, ierror)
  call MPI_Dist_graph_neighbors_count(comm, degree, key, is_weighted, ierror)
  call check(.not. is_weighted, 'MPI_UNWEIGHTED')
  call MPI_Comm_free(comm, ierror)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, ierror)
  call MPI_Dist_graph_create_adjacent(MPI_COMM_SELF, 1, [0], MPI_WEIGHTS_EMPTY, 1, [0], MPI_WEIGHTS_EMPTY, &
    MPI_INFO_NULL, .false., comm, ierror)
  call check(ierror /= MPI_SUCCESS, 'MPI_WEIGHTS_EMPTY with an edge')
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_ARE_FATAL, ierror)

  call MPI_Comm_create_keyval(MPI_COMM_DUP_FN, MPI_COMM_NULL_DELETE_FN, key, 0_MPI_ADDRESS_KIND, ierror)
  call MPI_Comm_set_attr(MPI_COMM_SELF, key, 9_MPI_ADDRESS_KIND, ierror)
  call MPI_Comm_dup(MPI_COMM_SELF, comm, ierror)
  call MPI_Comm_get_attr(comm, key, attribute, is_set, ierror)
  call check(is_set .and. attribute == 9, 'MPI_COMM_DUP_FN')
  call MPI_Comm_free(comm, ierror)

contains

  subroutine check(condition, description)
    logical, intent(in) :: condition
    character(len=*), intent(in) :: description
    if (condition) return
    run_checks = run_checks + 1
    print '(2a)', 'failed check: ', description
  end subroutine

end function
