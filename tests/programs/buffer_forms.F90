! Passes each form of buffer to a call, and prints its name with "right", "refused" or "wrong".
! BINDING is 0 for mpif.h, 1 for the module mpi and 2 for mpi_f08. CALL_MODE is 0 for blocking calls, and otherwise 1.
#if CALL_MODE == 0
#define SEND(buffer, count) call MPI_Send(buffer, count, MPI_BYTE, 0, 0, MPI_COMM_SELF, ierror)
#define RECEIVE(buffer, count) call send_values(count); \
  call MPI_Recv(buffer, count, MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ierror); call finish_receive(count)
#else
#define SEND(buffer, count) call MPI_Issend(buffer, count, MPI_BYTE, 0, 0, MPI_COMM_SELF, request, ierror)
#define RECEIVE(buffer, count) call MPI_Irecv(buffer, count, MPI_BYTE, 0, 0, MPI_COMM_SELF, request, ierror); \
  call send_values(count); call finish_receive(count)
#endif

module buffer_forms
#if BINDING == 1
  use mpi
#elif BINDING == 2
  use mpi_f08
#endif
  implicit none
#if BINDING == 0
  include 'mpif.h'
#endif
#if BINDING == 2
  type(MPI_Request) :: request = MPI_REQUEST_NULL
#else
  integer :: request = MPI_REQUEST_NULL
#endif
  integer :: ierror
  integer(8), parameter :: values(4) = [2, 3, 4, 5]

  type cell
    integer(8) :: temperature, depth, salinity
  end type
  type, extends(cell) :: coastal_cell
    integer(8) :: tide
  end type
  type mesh
    integer(8), allocatable :: edge(:)
  end type
  integer(8), allocatable :: module_values(:)

contains

  ! Leaves `word` in the memory of the next procedure's frame, and in freed blocks of the heap.
  subroutine fill_unused_memory(word)
    integer(8), intent(in) :: word
    integer(8), volatile :: words(2000)
    integer(8), allocatable, volatile :: heap_words(:)
    words = word
    allocate(heap_words(4))
    heap_words = word
  end subroutine

  subroutine report_result(name, is_right)
    character(*), intent(in) :: name
    logical, intent(in) :: is_right
    integer :: error_class, ignored_error
    call MPI_Error_class(ierror, error_class, ignored_error)
    if (error_class == MPI_ERR_BUFFER) then
      print '(2a)', name, ' refused'
    else
      print '(2a)', name, merge(' right', ' wrong', is_right .and. ierror == MPI_SUCCESS)
    end if
  end subroutine

  subroutine check_send(name, expected)
    character(*), intent(in) :: name
    integer(8), intent(in) :: expected(:)
    integer(8) :: received(size(expected))
    call fill_unused_memory(-1_8)
    received = 0
    if (ierror == MPI_SUCCESS) then
      call MPI_Recv(received, 8 * size(expected), MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ierror)
      call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
    end if
    call report_result(name, all(received == expected))
  end subroutine

  subroutine send_values(byte_count)
    integer, intent(in) :: byte_count
    integer :: ignored_error
    call MPI_Send(values, byte_count, MPI_BYTE, 0, 0, MPI_COMM_SELF, ignored_error)
  end subroutine

  subroutine finish_receive(byte_count)
    integer, intent(in) :: byte_count
    integer(8) :: discarded_values(4)
    integer :: ignored_error
    if (ierror == MPI_SUCCESS) then
      call MPI_Wait(request, MPI_STATUS_IGNORE, ierror)
    else
      call MPI_Recv(discarded_values, byte_count, MPI_BYTE, 0, 0, MPI_COMM_SELF, MPI_STATUS_IGNORE, ignored_error)
    end if
  end subroutine

  subroutine pass_intrinsic_results(field)
    integer(8), intent(in) :: field(:)
    integer(8), allocatable :: edge(:), grid(:, :)
    type(mesh) :: owner
    edge = pack(field, field > 1)
    SEND(edge, 32)
    call check_send('pack_result', values)
    edge(:) = 0
    RECEIVE(edge, 32)
    call report_result('receive_into_pack_result', all(edge == values))
    grid = reshape(field(2:), [2, size(field) / 2])
    SEND(grid, 32)
    call check_send('reshape_result', values)
    SEND(grid(:, 2), 16)
    call check_send('section_of_reshape_result', values(3:))
    owner%edge = pack(field, field > 1)
    SEND(owner%edge, 32)
    call check_send('pack_result_in_component', values)
  end subroutine

  subroutine pass_components()
    type(cell), allocatable :: cells(:)
    integer :: index
    cells = [(cell(-1, values(index), -2), index = 1, 4)]
    SEND(cells%depth, 32)
    call check_send('component', values)
    call report_result('array_after_component', all(cells%temperature == -1))
    RECEIVE(cells%salinity, 32)
    call report_result('receive_into_component', all(cells%salinity == values) .and. all(cells%temperature == -1))
    call pass_class_component([(coastal_cell(-1, values(index), -2, -3), index = 1, 4)])
  end subroutine

  subroutine pass_class_component(cells)
    class(cell), intent(in) :: cells(:)
    SEND(cells%depth, 32)
    call check_send('component_of_class', values)
  end subroutine

  subroutine pass_component_pointers()
    type(cell), target :: cells(4)
    type(cell), allocatable, target :: heap_cells(:)
    integer(8), pointer :: depths(:)
    integer :: index
    cells = [(cell(-1, values(index), -2), index = 1, 4)]
    heap_cells = cells
    depths => cells%depth
    SEND(depths(2:3), 16)
    call check_send('section_of_component_pointer', values(2:3))
    call pass_pointer('component_pointer', depths)
    depths => heap_cells%depth
    call pass_pointer('heap_component_pointer', depths)
  end subroutine

  subroutine pass_pointer(name, depths)
    character(*), intent(in) :: name
    integer(8), pointer :: depths(:)
    SEND(depths, 32)
    call check_send(name, values)
    SEND(depths(2:3), 16)
    call check_send(name // '_section', values(2:3))
  end subroutine

  ! The lower bound 0 must not look like that of a temporary.
  subroutine pass_zero_based_arrays(assumed_shape, assumed_size, explicit_shape)
    integer(8) :: assumed_shape(0:), assumed_size(0:*), explicit_shape(0:1, 0:1)
    integer(8), target :: local_values(0:3)
    integer(8), allocatable :: allocated_values(:)
    integer(8), pointer :: pointed_values(:)
    type(mesh) :: owner
    allocate(allocated_values(0:3), owner%edge(0:3), module_values(0:3))
    RECEIVE(assumed_shape, 32)
    call report_result('zero_based_assumed_shape', all(assumed_shape == values))
    RECEIVE(assumed_size, 32)
    call report_result('zero_based_assumed_size', all(assumed_size(:3) == values))
    RECEIVE(explicit_shape, 32)
    call report_result('zero_based_explicit_shape', all([explicit_shape] == values))
    RECEIVE(allocated_values, 32)
    call report_result('zero_based_allocatable', all(allocated_values == values))
    RECEIVE(module_values, 32)
    call report_result('zero_based_module_variable', all(module_values == values))
    RECEIVE(owner%edge, 32)
    call report_result('zero_based_component', all(owner%edge == values))
    local_values = 0
    pointed_values => local_values
    RECEIVE(pointed_values, 32)
    call report_result('zero_based_pointer', all(local_values == values))
    local_values = 0
    associate (alias => local_values)
      RECEIVE(alias, 32)
    end associate
    call report_result('zero_based_associate_name', all(local_values == values))
    deallocate(module_values)
  end subroutine

  subroutine pass_expressions(field)
    integer(8), intent(in) :: field(:)
    integer :: indices(2)
    indices = [5, 2]
    SEND(2 * field(2:), 32)
    call check_send('expression', 2 * values)
    SEND(field(2::2), 16)
    call check_send('strided_section', values(::2))
#if BINDING != 2 || CALL_MODE == 0
    SEND(field(indices), 16)
    call check_send('vector_subscript', [5_8, 2_8])
#endif
  end subroutine

  subroutine pass_strings(strings)
    class(*), intent(in) :: strings(:)
    select type (strings)
    type is (character(*))
      SEND(strings, 16)
    end select
    call check_send('strings_in_select_type', transfer('tempsaltuvelvvel', values))
  end subroutine

  subroutine pass_addresses()
    integer(8), allocatable, target :: heap_values(:)
    integer(8), target :: local_values(4)
    integer(8) :: address
    heap_values = values
    address = loc(heap_values)
    SEND(%val(address), 32)
    call check_send('address_by_value', values)
    SEND(address, 8)
    call check_send('address_variable', [address])
    local_values = 0
    address = loc(local_values)
    RECEIVE(%val(address), 32)
    call report_result('receive_at_address_by_value', all(local_values == values))
    address = 0
    SEND(%val(address), 0)
    call check_send('null_address_by_value', values(:0))
  end subroutine

end module

program pass_buffer_forms
  use buffer_forms
  implicit none
  integer(8), parameter :: stale_words(*) = [0_8, 1_8, 16_8, 24_8, 4096_8, -8_8, 2_8**46, huge(0_8)]
  integer(8) :: field(5), arrays(4, 3)
  integer :: index

  call MPI_Init(ierror)
  call MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN, ierror)
  field = [1_8, values]
  do index = 1, size(stale_words)
    arrays = 0
    call fill_unused_memory(stale_words(index))
    call pass_intrinsic_results(field)
    call fill_unused_memory(stale_words(index))
    call pass_components()
    call fill_unused_memory(stale_words(index))
    call pass_component_pointers()
    call fill_unused_memory(stale_words(index))
    call pass_zero_based_arrays(arrays(:, 1), arrays(:, 2), arrays(:, 3))
    call fill_unused_memory(stale_words(index))
    call pass_expressions(field)
    call fill_unused_memory(stale_words(index))
    call pass_strings(['temp', 'salt', 'uvel', 'vvel'])
    call fill_unused_memory(stale_words(index))
    call pass_addresses()
  end do
  call MPI_Finalize(ierror)
end program
