# A broker that had not heard of its registration could pass its gate, and one that had given up was held there

## How it showed

Both were found by reading [the fix for two machines with one id](two-machines-with-one-brokers-id.md), and shown by unit tests. No lost answer was staged with Kafka.

1. If the controllers' answer to a registration is lost, Kafka asks again for up to 45 s. Its gate was open by then. A second machine under its id might have become the last leader meanwhile, and it would inherit that.
2. A process that gave up on registering after it had loaded its logs was started again only a minute after the loading, where it used to end at once.

## Cause

The keeper took the controllers' word that a process was registered, but only one that has heard so stops asking. And Kafka cannot end while one of its threads is held at the gate.

## Fix

The keeper also reads what the process has logged (`crates/io/kafka/src/keeper/registration.rs`). It opens the gate only when that names the epoch which the controllers have, and ends a process that says at its gate that it has given up.
A process that could log nothing, as on a full disk, is judged by the controllers' word alone.

## Test

`a_process_that_has_not_heard_of_its_registration_does_not_serve` and `a_process_that_gives_up_at_its_gate_is_started_again_at_once`, which both fail with the fix undone.
By hand, a held broker whose registration was refused, and which was set to give up after 5 s, was started again 56 s after it gave up. With the fix, one was started again after 2 s.

## Cost

The keeper depends on the wording of two more lines of Kafka's log. Between a registration and Kafka's hearing of it, the keeper looks four times a second.
