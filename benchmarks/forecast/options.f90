! The command line.
module options
  implicit none
  private
  public :: model_options, parse_options, usage

  character(*), parameter :: usage = 'usage: ocean_model [--steps N] [--state-kb N] [--sweeps N] [--group-size N] ' // &
    '[--history groups|collective|both|boxes|none] [--history-interval N] [--history-levels N] ' // &
    '[--records-per-file N] [--stop-file PATH]'

  type model_options
    integer :: step_count = 100
    ! Per rank, in units of 1,000 bytes.
    integer :: state_kb = 1000
    ! Passes over the state per step.
    integer :: sweep_count = 1
    ! Consecutive ranks that form a box of the grid and share a history file.
    integer :: group_size = 1
    logical :: writes_group_files = .true., writes_collective_files = .false., writes_box_files = .false.
    ! Steps per record.
    integer :: history_interval = 10
    ! The levels of each rank's block that a record holds.
    integer :: history_level_count = huge(1)
    integer :: records_per_file = 4
    ! If any host has this file, the run ends after its next record.
    character(4096) :: stop_path = ''
  end type

contains

  ! `error` is empty if the command line is valid.
  subroutine parse_options(parsed, error)
    type(model_options), intent(out) :: parsed
    character(:), allocatable, intent(out) :: error
    character(4096) :: name, text
    integer :: argument_index

    error = ''
    do argument_index = 1, command_argument_count(), 2
      call get_command_argument(argument_index, name)
      call get_command_argument(argument_index + 1, text)
      select case (name)
      case ('--steps'); call parse_count(parsed%step_count)
      case ('--state-kb'); call parse_count(parsed%state_kb)
      case ('--sweeps'); call parse_count(parsed%sweep_count)
      case ('--group-size'); call parse_count(parsed%group_size)
      case ('--history-interval'); call parse_count(parsed%history_interval)
      case ('--history-levels'); call parse_count(parsed%history_level_count)
      case ('--records-per-file'); call parse_count(parsed%records_per_file)
      case ('--history'); call parse_history()
      case ('--stop-file'); parsed%stop_path = text
      case default; error = 'unknown option ' // trim(name)
      end select
      if (error /= '') return
    end do

  contains

    subroutine parse_count(value)
      integer, intent(out) :: value
      integer :: status
      read (text, '(i4096)', iostat=status) value
      if (status /= 0) value = 0
      if (value <= 0) error = trim(name) // ' needs a positive integer, not "' // trim(text) // '"'
    end subroutine

    subroutine parse_history()
      parsed%writes_group_files = text == 'groups' .or. text == 'both'
      parsed%writes_collective_files = text == 'collective' .or. text == 'both'
      parsed%writes_box_files = text == 'boxes'
      if (parsed%writes_group_files .or. parsed%writes_collective_files .or. parsed%writes_box_files .or. text == 'none') return
      error = '--history needs groups, collective, both, boxes or none, not "' // trim(text) // '"'
    end subroutine

  end subroutine

end module
