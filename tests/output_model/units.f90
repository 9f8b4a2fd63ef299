! The Fortran output of model.cpp.
module output_units
  use, intrinsic :: iso_c_binding, only: c_int
  implicit none
  integer, parameter :: record_count = 4
  integer :: formatted_unit, unformatted_unit, direct_unit
  character(len=16) :: prefix

contains

  subroutine open_units(rank, is_resumed) bind(c)
    integer(c_int), value :: rank, is_resumed
    character(len=7) :: status
    integer :: record
    write(prefix, '(a, i0, a)') 'rank', rank, '-'
    status = merge('old    ', 'replace', is_resumed /= 0)
    open(newunit=formatted_unit, file=trim(prefix) // 'formatted', status=status, position='append')
    unformatted_unit = 20
    open(unformatted_unit, file=trim(prefix) // 'unformatted', status=status, form='unformatted', position='append')
    open(newunit=direct_unit, file=trim(prefix) // 'direct', status=status, access='direct', recl=4)
    if (is_resumed /= 0) return
    do record = 1, record_count
      write(direct_unit, rec=record) 0
    end do
  end subroutine

  subroutine write_units(step, value) bind(c)
    integer(c_int), value :: step, value
    character(len=32) :: name
    integer :: total, unit
    write(formatted_unit, *) step, value
    write(unformatted_unit) step, value
    read(direct_unit, rec=mod(step, record_count) + 1) total
    write(direct_unit, rec=mod(step, record_count) + 1) total + value
    if (mod(step, 3) /= 0) return
    write(name, '(a, a, i0)') trim(prefix), 'new', step
    open(newunit=unit, file=name, status='new')
    write(unit, *) value
    close(unit)
  end subroutine

end module
