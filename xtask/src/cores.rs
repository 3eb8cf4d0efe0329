//! Sharing out the cores, so that busy stages cannot starve those that have time limits.

use anyhow::Result;

/// Some of the machine's cores.
#[derive(Clone)]
pub struct Cores(Vec<usize>);

impl Cores {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The first `count` of them, and the rest.
    pub fn split(&self, count: usize) -> (Self, Self) {
        let (first, rest) = self.0.split_at(count);
        (Self(first.into()), Self(rest.into()))
    }
}

#[cfg(target_os = "linux")]
impl Cores {
    /// Those that this thread may use, and no more than a container's quota pays for.
    pub fn given() -> Result<Self> {
        let (allowed, quota) = (rustix::thread::sched_getaffinity(None)?, std::thread::available_parallelism()?);
        Ok(Self((0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).take(quota.get()).collect()))
    }

    /// Keeps this thread on these cores, with all that it starts. Cargo, nextest and tokio size themselves by that.
    pub fn confine_this_thread(&self) {
        let mut set = rustix::thread::CpuSet::new();
        self.0.iter().for_each(|&core| set.set(core));
        rustix::thread::sched_setaffinity(None, &set).expect("these cores were given");
    }
}

#[cfg(not(target_os = "linux"))]
impl Cores {
    pub fn given() -> Result<Self> {
        anyhow::bail!("the tests need Linux")
    }

    pub fn confine_this_thread(&self) {}
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_confined_thread_passes_its_cores_to_what_it_starts_and_to_no_other_thread() {
        let all = Cores::given().unwrap();
        let (one, _) = all.split(1);
        let confined = std::thread::spawn(move || {
            one.confine_this_thread();
            Command::new("nproc").output().unwrap().stdout
        });
        assert_eq!(confined.join().unwrap(), b"1\n");
        assert_eq!(Cores::given().unwrap().0, all.0);
    }
}
