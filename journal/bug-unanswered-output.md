# Lost large packets to the launcher hung the job

Found by an independent model tester of the core. Case: `lost_large_packets_to_launcher_hang_job`.

After an MTU mismatch the relay's small messages were answered and its output chunks were not, so it never diverted the output, and the ranks blocked on their pipes.
A launcher with a blocked stdout looked the same. That launcher now answers a repeated chunk as blocked, and a chunk without any answer for the failure timeout
makes the launcher unreachable. If the path stays broken, the job finishes with its logs, and the launcher waits as for unreachable nodes.

Tests: `test_output_that_only_large_packets_would_carry_goes_to_the_log` and `RelayStream.ABlockedReceiverAnswersARepeatedChunk`. Cost: two small messages per second and blocked stream.
