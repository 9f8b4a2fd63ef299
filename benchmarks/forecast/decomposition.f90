! A periodic three-dimensional grid of equal blocks, one per rank. Each group of consecutive ranks forms a box of blocks.
! The layout depends only on the rank count and the group size, never on the hosts.
module decomposition
  use, intrinsic :: iso_fortran_env, only: real64
  use message_passing
  implicit none
  private
  public :: rank_block, create_block, exchange_halos

  type rank_block
    integer :: rank
    ! Cells per axis, without halos.
    integer :: cell_counts(3)
    ! Blocks per axis of the grid, and this block's position from 0.
    integer :: block_counts(3), coordinates(3)
    ! Indexed by side (lower, upper) and axis.
    integer :: neighbors(2, 3)
    integer :: group_index, group_size, group_communicator
    ! Blocks per axis of a group's box.
    integer :: member_counts(3)
  end type

contains

  ! `group_size` must divide the rank count.
  function create_block(cell_count, group_size) result(block)
    integer, intent(in) :: cell_count, group_size
    type(rank_block) :: block
    integer :: rank_count, group_counts(3), member_counts(3), neighbor(3), side, axis, ierror

    call MPI_Comm_rank(MPI_COMM_WORLD, block%rank, ierror)
    call MPI_Comm_size(MPI_COMM_WORLD, rank_count, ierror)
    block%cell_counts(1:2) = max(nint(cell_count**(1d0 / 3)), 1)
    block%cell_counts(3) = max(cell_count / block%cell_counts(1)**2, 1)
    block%group_size = group_size
    block%group_index = block%rank / group_size
    call MPI_Comm_split(MPI_COMM_WORLD, block%group_index, block%rank, block%group_communicator, ierror)

    group_counts = factor_count(rank_count / group_size)
    member_counts = factor_count(group_size)
    block%member_counts = member_counts
    block%block_counts = group_counts * member_counts
    block%coordinates = unravel_index(block%group_index, group_counts) * member_counts &
                        + unravel_index(mod(block%rank, group_size), member_counts)
    do axis = 1, 3
      do side = 1, 2
        neighbor = block%coordinates
        neighbor(axis) = modulo(neighbor(axis) + 2 * side - 3, block%block_counts(axis))
        block%neighbors(side, axis) = ravel_coordinates(neighbor / member_counts, group_counts) * group_size &
                                      + ravel_coordinates(mod(neighbor, member_counts), member_counts)
      end do
    end do
  end function

  ! Returns three similar factors. The result of MPI_Dims_create differs between libraries.
  pure function factor_count(total) result(factors)
    integer, intent(in) :: total
    integer :: factors(3), remainder, axis
    remainder = total
    do axis = 3, 1, -1
      factors(axis) = nint(remainder**(1d0 / axis))
      do while (mod(remainder, factors(axis)) /= 0)
        factors(axis) = factors(axis) - 1
      end do
      remainder = remainder / factors(axis)
    end do
  end function

  pure function unravel_index(linear_index, counts) result(coordinates)
    integer, intent(in) :: linear_index, counts(3)
    integer :: coordinates(3)
    coordinates = mod(linear_index / [1, counts(1), counts(1) * counts(2)], counts)
  end function

  pure integer function ravel_coordinates(coordinates, counts)
    integer, intent(in) :: coordinates(3), counts(3)
    ravel_coordinates = coordinates(1) + counts(1) * (coordinates(2) + counts(2) * coordinates(3))
  end function

  ! Fills the six faces of the halo of `field`, which is one cell wide.
  subroutine exchange_halos(block, field)
    type(rank_block), intent(in) :: block
    real(real64), intent(inout) :: field(0:, 0:, 0:)
    real(real64), allocatable, asynchronous :: outgoing(:, :, :), incoming(:, :, :)
    integer :: requests(2, 2, 3), face_sizes(3), first(3), last(3), side, axis, ierror

    face_sizes = product(block%cell_counts) / block%cell_counts
    allocate (outgoing(maxval(face_sizes), 2, 3), incoming(maxval(face_sizes), 2, 3))
    do axis = 1, 3
      do side = 1, 2
        call MPI_Irecv(incoming(1, side, axis), face_sizes(axis), MPI_REAL8, block%neighbors(side, axis), &
                       2 * axis + 3 - side, MPI_COMM_WORLD, requests(1, side, axis), ierror)
        call select_layer(merge(1, block%cell_counts(axis), side == 1))
        outgoing(:face_sizes(axis), side, axis) = &
          reshape(field(first(1):last(1), first(2):last(2), first(3):last(3)), [face_sizes(axis)])
        call MPI_Isend(outgoing(1, side, axis), face_sizes(axis), MPI_REAL8, block%neighbors(side, axis), &
                       2 * axis + side, MPI_COMM_WORLD, requests(2, side, axis), ierror)
      end do
    end do
    call MPI_Waitall(size(requests), requests, MPI_STATUSES_IGNORE, ierror)
    do axis = 1, 3
      do side = 1, 2
        call select_layer(merge(0, block%cell_counts(axis) + 1, side == 1))
        field(first(1):last(1), first(2):last(2), first(3):last(3)) = reshape(incoming(:, side, axis), last - first + 1)
      end do
    end do

  contains

    subroutine select_layer(layer_index)
      integer, intent(in) :: layer_index
      first = 1
      last = block%cell_counts
      first(axis) = layer_index
      last(axis) = layer_index
    end subroutine

  end subroutine

end module
