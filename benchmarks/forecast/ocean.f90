! A tracer that is advected and diffused, and that reacts chaotically, so that one wrong bit grows and spreads.
! The only reduction of a step is a maximum, so every MPI library gives the same bits.
module ocean
  use, intrinsic :: iso_fortran_env, only: int64, real64
  use decomposition
  use message_passing
  implicit none
  private
  public :: ocean_state, bytes_per_cell, initialize_state, advance_state, reset_mean, compute_hash

  ! The four arrays of ocean_state.
  integer, parameter :: bytes_per_cell = 32
  ! Keeps each product of add_to_hash below 2**63.
  integer(int64), parameter :: hash_modulus = 2_int64**42 - 11, hash_multiplier = 1000003

  type ocean_state
    ! Both have a halo, and values between 0 and 1.
    real(real64), allocatable :: tracer(:, :, :), next_tracer(:, :, :)
    ! Constant, as a model's bathymetry is.
    real(real64), allocatable :: current(:, :, :)
    ! The running mean of the tracer since the last record.
    real(real64), allocatable :: mean(:, :, :)
    integer :: mean_step_count = 0
    ! The global maximum of the tracer in the last step.
    real(real64) :: peak = 1
    ! The hash of the means of all earlier records.
    integer(int64) :: hash = 0
  end type

contains

  subroutine initialize_state(state, block)
    type(ocean_state), intent(out) :: state
    type(rank_block), intent(in) :: block
    integer :: i, j, k

    associate (nx => block%cell_counts(1), ny => block%cell_counts(2), nz => block%cell_counts(3))
      allocate (state%tracer(0:nx + 1, 0:ny + 1, 0:nz + 1), state%next_tracer(0:nx + 1, 0:ny + 1, 0:nz + 1), &
                state%current(nx, ny, nz), state%mean(nx, ny, nz), source=0d0)
      do concurrent(k=1:nz, j=1:ny, i=1:nx)
        associate (position => block%coordinates * block%cell_counts + [i, j, k])
          state%tracer(i, j, k) = 0.1d0 + 0.8d0 * modulo(dot_product(position, [0.0137d0, 0.0071d0, 0.0293d0]), 1d0)
          state%current(i, j, k) = 0.02d0 * modulo(dot_product(position, [0.0019d0, 0.0043d0, 0.0007d0]), 1d0)
        end associate
      end do
    end associate
    state%hash = block%rank
  end subroutine

  subroutine advance_state(state, block, sweep_count)
    type(ocean_state), intent(inout) :: state
    type(rank_block), intent(in) :: block
    integer, intent(in) :: sweep_count
    real(real64), allocatable :: previous_tracer(:, :, :)
    real(real64) :: local_peak
    integer :: sweep_index, ierror

    call exchange_halos(block, state%tracer)
    state%next_tracer = state%tracer
    do sweep_index = 1, sweep_count
      call sweep_block(state%tracer, state%current, 3.99d0 - 0.1d0 * state%peak, state%next_tracer)
      call move_alloc(state%tracer, previous_tracer)
      call move_alloc(state%next_tracer, state%tracer)
      call move_alloc(previous_tracer, state%next_tracer)
    end do
    state%mean_step_count = state%mean_step_count + 1
    associate (nx => block%cell_counts(1), ny => block%cell_counts(2), nz => block%cell_counts(3))
      state%mean = state%mean + (state%tracer(1:nx, 1:ny, 1:nz) - state%mean) / state%mean_step_count
      local_peak = maxval(state%tracer(1:nx, 1:ny, 1:nz))
    end associate
    call MPI_Allreduce(local_peak, state%peak, 1, MPI_REAL8, MPI_MAX, MPI_COMM_WORLD, ierror)
  end subroutine

  pure subroutine sweep_block(tracer, current, growth_rate, next_tracer)
    real(real64), contiguous, intent(in) :: tracer(0:, 0:, 0:), current(:, :, :)
    real(real64), intent(in) :: growth_rate
    real(real64), contiguous, intent(inout) :: next_tracer(0:, 0:, 0:)
    real(real64), parameter :: diffusivity = 0.01d0
    real(real64) :: transported
    integer :: i, j, k

    do k = 1, size(current, 3)
      do j = 1, size(current, 2)
        do i = 1, size(current, 1)
          transported = tracer(i, j, k) + current(i, j, k) * (tracer(i - 1, j, k) - tracer(i, j, k)) &
                        + diffusivity * (tracer(i - 1, j, k) + tracer(i + 1, j, k) + tracer(i, j - 1, k) &
                                         + tracer(i, j + 1, k) + tracer(i, j, k - 1) + tracer(i, j, k + 1) &
                                         - 6 * tracer(i, j, k))
          next_tracer(i, j, k) = growth_rate * transported * (1 - transported)
        end do
      end do
    end do
  end subroutine

  subroutine reset_mean(state)
    type(ocean_state), intent(inout) :: state
    call add_to_hash(state%hash, state%mean, size(state%mean))
    state%mean = 0
    state%mean_step_count = 0
  end subroutine

  ! Covers every bit of the tracer, and of the mean of each record.
  pure integer(int64) function compute_hash(state) result(hash)
    type(ocean_state), intent(in) :: state
    hash = state%hash
    call add_to_hash(hash, state%mean, size(state%mean))
    call add_to_hash(hash, state%tracer, size(state%tracer))
  end function

  pure subroutine add_to_hash(hash, values, value_count)
    integer(int64), intent(inout) :: hash
    integer, intent(in) :: value_count
    real(real64), intent(in) :: values(value_count)
    integer :: value_index
    do value_index = 1, value_count
      hash = modulo(hash * hash_multiplier + transfer(values(value_index), hash), hash_modulus)
    end do
  end subroutine

end module
