//! C and C++ programs, built against the header and the shared library as a user's would be.

use std::{
    env,
    net::TcpListener,
    path::{Path, PathBuf},
    process::Command,
};

use kvkeep_cluster::Spec;

use crate::support::*;

fn in_repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output()?;
    assert!(output.status.success(), "{command:?}: {}\n{}", output.status, String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Cargo leaves the library beside this test's program.
fn build(rig: &Rig, compiler: &str, flags: &[&str], source: &str) -> Result<Command> {
    let (library, program) = (env::current_exe()?.with_file_name("libkvkeep_c.so"), rig.path(compiler));
    let mut command = Command::new(compiler);
    command.args(["-Wall", "-Werror", "-pedantic", "-pthread", "-I"]).arg(in_repository("crates/c/include"));
    output_of(
        command.args(flags).arg(in_repository(source)).args(["-x", "none"]).arg(library).arg("-o").arg(&program),
    )?;
    Ok(Command::new(program))
}

#[test]
fn the_example_saves_and_streams_a_prefix_as_c_and_as_cpp() -> Result<()> {
    let rig = Rig::new(1)?;
    for (compiler, flags) in [("cc", ["-std=c99", "-xc"]), ("c++", ["-std=c++11", "-xc++"])] {
        let printed = output_of(build(&rig, compiler, &flags, "examples/prefix.c")?.arg(rig.masters_flag()))?;
        assert_eq!(printed, "loaded 8 of 8 blocks\n");
    }
    Ok(())
}

#[test]
fn every_field_and_function_of_the_header_works() -> Result<()> {
    let (rig, silent) = (Rig::with(Spec { groups: 2, ..spec(4) })?, TcpListener::bind("127.0.0.1:0")?);
    let mut program = build(&rig, "c++", &["-std=c++20"], "crates/c/tests/calls.cpp")?;
    output_of(program.arg(rig.masters_flag()).arg(rig.dir()).arg(silent.local_addr()?.to_string()))?;
    Ok(())
}
