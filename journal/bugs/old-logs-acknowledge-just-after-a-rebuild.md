# The old logs can acknowledge writes just after a rebuild

An independent tester (a model) found it by trying the seal in the store. **It is open.**

After a `rebuild` from copies of the coordinators' `dir`s, the coordinators themselves learn of it only from the store. They look once a second, and an unmounted share answers that there is no seal. The rebuilt cluster then had 1 of 101 acknowledged calls: in four runs of five with a write in that second, and in all five with the share unmounted.

Neither cure has been tried: `rebuild` could wait a few looks before it exits, and a store without the cluster's mark should count as silent.
