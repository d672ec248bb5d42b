//! Python ends a daemon thread by unwinding it with libgcc_s. Zig would link this module against an unwinder of its own,
//! which then crashes the process. So `scripts/package` names the system's.

fn main() {
    println!("cargo::rerun-if-env-changed=LIBGCC_S");
    if let Ok(path) = std::env::var("LIBGCC_S") {
        println!("cargo::rustc-link-arg-cdylib={path}");
    }
}
