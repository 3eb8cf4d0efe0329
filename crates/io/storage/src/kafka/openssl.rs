//! Keeps OpenSSL from freeing its state at exit, while the threads of Kafka's clients may still be using it.

/// OpenSSL registers its exit handler when it is first used, unless that first use says not to, as this one does. It runs
/// before `main` in every program that links this crate, since librdkafka also makes clients of its own, as for a mock.
#[allow(unsafe_code)]
#[ctor::ctor(unsafe)]
fn set_up_without_exit_handler() {
    openssl_sys::init();
}
