//! The `tidewater` binary.

fn main() -> std::process::ExitCode {
    tidewater::main(tidewater::builtin::catalog(), tidewater::builtin::scorers())
}
