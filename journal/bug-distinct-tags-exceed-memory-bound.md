# Open sends with distinct tags exceeded the receiver's memory bound

**Found by.** A model tester of messages. Case: `messages/open_sends_with_distinct_tags_exceed_memory_bound`.

**Symptom.** 530,000 open sends and one wildcard probe took 95 MiB at the receiver; the bound is 80.7.

**Cause.** A message takes 88 B, and each of two hash tables 16 to 32 B more, plus the old table during a rehash.

**Fix.** A table of 32,768 keys or more fills to 90% and grows by a quarter. Smaller ones are unchanged. The case's receiver now grows by
65 MiB, and with 5,160,000 sends by 619 MiB of a bound of 646.

**Tried.** The higher load alone met the bound by 26 KiB at 950,000 sends. Selecting the bucket by multiplication, to save the division,
made tags with a Fibonacci number as their stride up to 500 times as slow.

**Test.** `test_open_sends_with_distinct_tags_stay_within_the_memory_bound`, which was an expected failure before.

**Cost.** With 900,000 distinct keys in a queue, an append and a match take 1.1 to 1.8 us instead of 0.5 to 0.9 (four key patterns, three
alternating runs on a loaded machine). With 6 or 10,000 keys the difference was within the noise.
