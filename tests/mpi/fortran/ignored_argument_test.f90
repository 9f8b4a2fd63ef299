! A buffer that a call does not access on a rank may be unallocated there, and its descriptor is then arbitrary.
program ignored_argument_test
  use, intrinsic :: iso_c_binding
  use checks
  implicit none
  integer, pointer :: invalid(:)  ! a noncontiguous section of unmapped memory

  call c_f_pointer(transfer(4096_c_intptr_t, c_null_ptr), invalid, [2000])
  invalid => invalid(::2)
  call start_tests()
  call test_rooted_collectives()
  call test_intercommunicator()
  call test_first_and_empty_parts()
  call test_null_peers()
  call test_integer_handles()
  call test_include_file()
  call finish_tests()

contains

  ! Returns a noncontiguous section of `storage` where the buffer is significant.
  function select_buffer(is_significant, storage) result(buffer)
    logical, intent(in) :: is_significant
    integer, target :: storage(:, :)
    integer, pointer :: buffer(:)
    buffer => invalid
    if (is_significant) buffer => storage(1, :)
  end function

  subroutine check_rooted_collectives(comm, root, is_root, is_leaf, peer_count)
    use mpi_f08
    type(MPI_Comm), intent(in) :: comm
    integer, intent(in) :: root, peer_count
    logical, intent(in) :: is_root, is_leaf
    integer, target, asynchronous :: all_storage(2, 2 * peer_count), own_storage(2, 2)
    integer, pointer :: all_values(:), own_values(:)
    integer :: counts(peer_count), offsets(peer_count), peer
    type(MPI_Request) :: request
    all_values => select_buffer(is_root, all_storage)
    own_values => select_buffer(is_leaf, own_storage)
    counts = 2
    offsets = [(2 * peer, peer = 0, peer_count - 1)]
    all_storage = 0
    own_storage = 5
    call MPI_Gather(own_values, 2, MPI_INTEGER, all_values, 2, MPI_INTEGER, root, comm)
    call check(all(all_storage(1, :) == merge(5, 0, is_root)), 'MPI_Gather')
    all_storage = 6
    call MPI_Scatterv(all_values, counts, offsets, MPI_INTEGER, own_values, 2, MPI_INTEGER, root, comm)
    call check(all(own_storage(1, :) == merge(6, 5, is_leaf)), 'MPI_Scatterv')
    own_storage = 7
    call MPI_Igatherv(own_values, 2, MPI_INTEGER, all_values, counts, offsets, MPI_INTEGER, root, comm, request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call check(all(all_storage(1, :) == merge(7, 6, is_root)), 'MPI_Igatherv')
    all_storage = 8
    call MPI_Scatter_init(all_values, 2, MPI_INTEGER, own_values, 2, MPI_INTEGER, root, comm, MPI_INFO_NULL, request)
    call MPI_Start(request)
    call MPI_Wait(request, MPI_STATUS_IGNORE)
    call MPI_Request_free(request)
    call check(all(own_storage(1, :) == merge(8, 7, is_leaf)), 'MPI_Scatter_init')
    call MPI_Reduce(own_values, all_values, 2, MPI_INTEGER, MPI_SUM, root, comm)
    call check(all(all_storage(1, :2) == merge(8 * peer_count, 8, is_root)), 'MPI_Reduce')
    own_values => select_buffer(is_root .or. is_leaf, own_storage)
    own_storage = merge(9, 0, is_root)
    call MPI_Bcast(own_values, 2, MPI_INTEGER, root, comm)
    call check(all(own_storage(1, :) == merge(9, 0, is_root .or. is_leaf)), 'MPI_Bcast')
  end subroutine

  subroutine test_rooted_collectives()
    use mpi_f08
    call check_rooted_collectives(MPI_COMM_WORLD, 0, rank == 0, .true., rank_count)
  end subroutine

  subroutine test_intercommunicator()
    use mpi_f08
    type(MPI_Comm) :: half, intercomm
    integer :: parity
    if (rank_count == 1) return
    parity = mod(rank, 2)
    call MPI_Comm_split(MPI_COMM_WORLD, parity, 0, half)
    call MPI_Intercomm_create(half, 0, MPI_COMM_WORLD, 1 - parity, 0, intercomm)
    call check_rooted_collectives(intercomm, merge(0, merge(MPI_ROOT, MPI_PROC_NULL, rank == 0), parity == 1), &
      rank == 0, parity == 1, rank_count / 2)
    call MPI_Comm_free(intercomm)
    call MPI_Comm_free(half)
  end subroutine

  subroutine test_first_and_empty_parts()
    use mpi_f08
    integer, target :: storage(2, 2)
    integer, pointer :: values(:)
    integer :: counts(rank_count), zeros(rank_count), ierror
    type(MPI_Comm) :: graph
    storage = 0
    values => select_buffer(rank > 0, storage)
    call MPI_Exscan([1, 1], values, 2, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
    call check(all(storage(1, :) == rank), 'MPI_Exscan')
    zeros = 0
    counts = 0
    counts(1) = 2
    values => select_buffer(rank == 0, storage)
    call MPI_Reduce_scatter([1, 1], values, counts, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD)
    call check(all(storage(1, :) == merge(rank_count, rank, rank == 0)), 'MPI_Reduce_scatter')
    call MPI_Alltoallv(invalid, zeros, zeros, MPI_INTEGER, invalid, zeros, zeros, MPI_INTEGER, MPI_COMM_WORLD, ierror)
    call check(ierror == MPI_SUCCESS, 'MPI_Alltoallv without elements')
    call MPI_Allreduce(invalid, invalid, 0, MPI_INTEGER, MPI_SUM, MPI_COMM_WORLD, ierror)
    call check(ierror == MPI_SUCCESS, 'MPI_Allreduce without elements')
    call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 0, zeros, MPI_UNWEIGHTED, 0, zeros, MPI_UNWEIGHTED, &
      MPI_INFO_NULL, .false., graph)
    call MPI_Neighbor_alltoall(invalid, 1, MPI_INTEGER, invalid, 1, MPI_INTEGER, graph, ierror)
    call check(ierror == MPI_SUCCESS, 'MPI_Neighbor_alltoall without neighbours')
    call MPI_Comm_free(graph)
  end subroutine

  subroutine test_null_peers()
    use mpi_f08
    integer, allocatable :: unallocated(:, :)
    type(MPI_Message) :: message
    integer :: ierror
    call MPI_Sendrecv(invalid, 5, MPI_INTEGER, MPI_PROC_NULL, 0, unallocated, 5, MPI_INTEGER, MPI_PROC_NULL, 0, &
      MPI_COMM_WORLD, MPI_STATUS_IGNORE, ierror)
    call check(ierror == MPI_SUCCESS, 'MPI_Sendrecv with MPI_PROC_NULL')
    message = MPI_MESSAGE_NO_PROC
    call MPI_Mrecv(invalid, 5, MPI_INTEGER, message, MPI_STATUS_IGNORE, ierror)
    call check(ierror == MPI_SUCCESS, 'MPI_Mrecv with MPI_MESSAGE_NO_PROC')
    call MPI_Send(unallocated, 5, MPI_INTEGER, 0, 0, MPI_COMM_SELF, ierror)
    call check_error_class(ierror, MPI_ERR_BUFFER, 'MPI_Send: buf is a null pointer')
  end subroutine

  subroutine test_integer_handles()
    use mpi
    integer, target, asynchronous :: storage(2, rank_count)
    integer, pointer :: values(:)
    integer :: request, ierror
    storage = 0
    values => select_buffer(rank == 0, storage)
    call MPI_Igather(rank_count, 1, MPI_INTEGER, values, 1, MPI_INTEGER, 0, MPI_COMM_WORLD, request, ierror)
    call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
    call check(all(storage(1, :) == merge(rank_count, 0, rank == 0)), 'MPI_Igather of the module mpi')
  end subroutine

  subroutine test_include_file()
    include 'mpif.h'
    integer, allocatable :: unallocated(:)
    integer :: ierror
    call MPI_Send(unallocated, 5, MPI_INTEGER, MPI_PROC_NULL, 0, MPI_COMM_WORLD, ierror)
    call check(ierror == MPI_SUCCESS, 'MPI_Send to MPI_PROC_NULL through mpif.h')
  end subroutine

end program
