! Usage: blocked_calls deadlock|crash CALL. Rank 0 of two blocks in CALL, which rank 1 never joins, and prints its error.
program blocked_calls
  use, intrinsic :: iso_fortran_env, only: real64
  use mpi_f08
  use mpix
  implicit none
  integer, parameter :: ready_tag = 1, unsent_tag = 2
  integer(MPI_COUNT_KIND), parameter :: row_length = 8
  character(len=64) :: fault, call_name
  character(len=MPI_MAX_ERROR_STRING) :: text
  real(real64), asynchronous :: input(2, row_length), output(2, row_length)
  type(MPI_Comm) :: intercomm, graph
  type(MPI_Request) :: request
  integer :: rank, thread_level, error_code, length

  call get_command_argument(1, fault)
  call get_command_argument(2, call_name)
  call MPI_Init_thread(MPI_THREAD_MULTIPLE, thread_level)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank)
  call MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN)
  input = 0
  call create_objects()
  if (rank == 0) then
    call MPI_Send(input, 0, MPI_REAL8, 1, ready_tag, MPI_COMM_WORLD)
    call enter_call(error_code)
    call MPI_Error_string(error_code, text, length)
    print '(a)', text(:length)
  else
    call MPI_Recv(output, 0, MPI_REAL8, 0, ready_tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
    if (fault == 'crash') call kill(getpid(), 9)
    call MPI_Recv(output, 0, MPI_REAL8, 0, unsent_tag, MPI_COMM_WORLD, MPI_STATUS_IGNORE)
  end if

contains

  subroutine create_objects()
    call MPI_Intercomm_create(MPI_COMM_SELF, 0, MPI_COMM_WORLD, 1 - rank, 0, intercomm)
    call MPI_Dist_graph_create_adjacent(MPI_COMM_WORLD, 1, [1 - rank], MPI_UNWEIGHTED, 1, [1 - rank], MPI_UNWEIGHTED, &
                                        MPI_INFO_NULL, .false., graph)
    if (call_name == 'persistent_allreduce') then
      call MPI_Allreduce_init(input(1, :), output(1, :), row_length, MPI_REAL8, MPI_SUM, graph, MPI_INFO_NULL, request)
    else if (call_name == 'partitioned_receive' .and. rank == 0) then
      call MPI_Precv_init(output, 2, row_length, MPI_REAL8, 1, 0, graph, MPI_INFO_NULL, request)
    else if (call_name == 'partitioned_receive') then
      call MPI_Psend_init(input, 2, row_length, MPI_REAL8, 0, 0, graph, MPI_INFO_NULL, request)
    end if
  end subroutine

  subroutine enter_call(ierror)
    integer, intent(out) :: ierror
    type(MPI_Comm) :: new_comm
    real(real64) :: total
    select case (call_name)
    case ('intercomm_receive')
      call MPI_Recv(output(1, :), row_length, MPI_REAL8, MPI_ANY_SOURCE, unsent_tag, intercomm, MPI_STATUS_IGNORE, ierror)
    case ('intercomm_allreduce')
      call MPI_Allreduce(input, output, row_length, MPI_REAL8, MPI_SUM, intercomm, ierror)
    case ('intercomm_merge')
      call MPI_Intercomm_merge(intercomm, .true., new_comm, ierror)
    case ('graph_create')
      call MPI_Dist_graph_create(MPI_COMM_WORLD, 1, [0], [1], [1], MPI_UNWEIGHTED, MPI_INFO_NULL, .false., new_comm, ierror)
    case ('neighbor_alltoall')
      call MPI_Neighbor_alltoall(input, 1, MPI_REAL8, output, 1, MPI_REAL8, graph, ierror)
    case ('persistent_allreduce', 'partitioned_receive')
      call MPI_Start(request, ierror)
      if (ierror == MPI_SUCCESS) call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
    case ('exact_sum')
      call MPIX_Allreduce_exact_sum(input, row_length, total, graph, ierror)
    case default
      error stop 'CALL=' // trim(call_name) // ' is unknown'
    end select
  end subroutine

end program
