# Three faults of Fortran requests and handles

Found at 24d291d by model testers. Tests: `tests/integration/test_fortran_lifetimes.py`.

- **A freed receive into a section lacked its data** after a later message had arrived (noted with `saves/receive_into_section_crosses_save_undetected`). The task that copies it back
  ran only in the next wait. A wait now advances the tasks after the poll that ends it.
- `fortran/mpi_f08_cancel_rejects_intent_in_request`: the C pointer made the request `INTENT(INOUT)`. The modifier `unchanged` declares it `INTENT(IN)`, and nothing is written back.
- `fortran/known_k20_freed_fortran_handle_is_reused` (K20): the integer form is a slot index, and the last freed slot was reused first. A slot now waits for 1,024 others, which costs
  at most that many slots of each kind. Requests and messages wait too once the process has looked up the integer form of one, so C programs keep the immediate reuse
  (`test_freed_request_handle_does_not_name_the_next_request`, which fails at 4c0c8a6). Fortran programs cycle through 1,024 more slots; not measured.
