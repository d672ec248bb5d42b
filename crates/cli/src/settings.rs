//! Every flag of `master` and `node` is also an environment variable and a key in a TOML file. A flag beats the
//! environment, which beats the file. All three go through the flag's own parser.

use std::{collections::BTreeMap, error::Error, ffi::OsString, fs, path::PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use clap::{Arg, ArgAction, ArgMatches, Command, error::ContextKind, parser::ValueSource, value_parser};
use toml::{Spanned, Value};

pub const SERVERS: [&str; 2] = ["master", "node"];
const CONFIG: &str = "config";

fn variable(flag: &str) -> String {
    format!("KVKEEP_{}", flag.to_uppercase().replace('-', "_"))
}

fn parse_switch(text: &str) -> Result<bool, &'static str> {
    match text.trim().to_lowercase().as_str() {
        "true" | "yes" | "on" | "1" => Ok(true),
        "false" | "no" | "off" | "0" | "" => Ok(false),
        _ => Err("expected true or false"),
    }
}

/// Adds `--config` and the environment variables.
pub fn extend(command: Command) -> Command {
    let config = Arg::new(CONFIG)
        .long(CONFIG)
        .value_name("FILE")
        .value_parser(value_parser!(PathBuf))
        .help("A TOML file of these settings, such as: listen = \"0.0.0.0:7100\"");
    let with_variable = |flag: Arg| match flag.get_long().map(variable) {
        Some(name) if matches!(flag.get_action(), ArgAction::SetTrue) => flag.env(name).value_parser(parse_switch),
        Some(name) => flag.env(name),
        None => flag,
    };
    command.mut_subcommands(|command| match SERVERS.contains(&command.get_name()) {
        true => command.arg(config.clone()).mut_args(with_variable),
        false => command,
    })
}

#[derive(Default)]
pub struct FileSettings {
    path: PathBuf,
    pub flags: Vec<String>,
}

impl FileSettings {
    pub fn has_file(&self) -> bool {
        self.path != PathBuf::new()
    }
}

/// The flags that the settings file adds to `argv`, if it names a server and a file.
pub fn from_file(command: &Command, argv: &[OsString]) -> anyhow::Result<FileSettings> {
    // What is required may be in the file. Any other mistake is reported by the real parse.
    let mut lenient = command.clone().mut_subcommands(|server| server.mut_args(|flag| flag.required(false)));
    let Ok(matches) = lenient.try_get_matches_from_mut(argv) else { return Ok(FileSettings::default()) };
    let Some((name, given)) = matches.subcommand().filter(|(name, _)| SERVERS.contains(name)) else {
        return Ok(FileSettings::default());
    };
    let server = lenient.find_subcommand(name).expect("it was just parsed");
    let settings: Vec<_> = server.get_arguments().filter(|flag| flag.get_env().is_some()).collect();
    check_environment(&settings)?;
    let Some(path) = given.get_one::<PathBuf>(CONFIG) else { return Ok(FileSettings::default()) };
    let bytes = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let text = String::from_utf8(bytes).map_err(|_| anyhow!("{} is not UTF-8 text", path.display()))?;
    let flags = flags(&text, &settings, given).with_context(|| format!("in {}", path.display()))?;
    Ok(FileSettings { path: path.clone(), flags })
}

/// Names the file if a server's error blames a flag that came from there.
pub fn blame_file(error: anyhow::Error, file: &FileSettings) -> anyhow::Error {
    let message = format!("{error:#}");
    let mut blamed =
        message.split(|it: char| !it.is_alphanumeric() && it != '-').filter_map(|it| it.strip_prefix("--"));
    match blamed.find(|name| file.flags.iter().any(|flag| flag[2..].split('=').next() == Some(name))) {
        Some(name) => error.context(format!("in {}: the setting {name:?}", file.path.display())),
        None => error,
    }
}

/// Only a near miss is an error, since others use the prefix too: Kubernetes does, for a service called kvkeep.
fn check_environment(settings: &[&Arg]) -> anyhow::Result<()> {
    let known: Vec<_> = settings.iter().filter_map(|flag| flag.get_env()?.to_str()).collect();
    for name in std::env::vars_os().filter_map(|(name, _)| name.into_string().ok()) {
        let near = known.iter().find(|known| strsim::damerau_levenshtein(known, &name) == 1);
        if let Some(near) = near.filter(|_| !known.contains(&name.as_str())) {
            bail!("unknown setting {name} in the environment: did you mean {near}?");
        }
    }
    Ok(())
}

fn flags(text: &str, settings: &[&Arg], given: &ArgMatches) -> anyhow::Result<Vec<String>> {
    let names = || settings.iter().filter_map(|flag| flag.get_long()).filter(|&name| name != CONFIG);
    let mut flags = Vec::new();
    // The parser's own message quotes the line, and the file may be a credential given by mistake.
    let table = toml::from_str::<BTreeMap<String, Spanned<Value>>>(text).map_err(|error| {
        let before = &text.as_bytes()[..error.span().map_or(0, |span| span.start)];
        anyhow!("TOML parse error at line {}: {}", before.split(|byte| *byte == b'\n').count(), error.message())
    })?;
    for (key, value) in table {
        let (as_written, value) = (&text[value.span()], value.into_inner());
        let name = key.to_lowercase().replace('_', "-");
        let Some(flag) = settings.iter().find(|flag| name != CONFIG && flag.get_long() == Some(&name)) else {
            bail!("unknown setting {key:?}: expected one of {}", names().collect::<Vec<_>>().join(", "));
        };
        if given.value_source(flag.get_id().as_str()).is_some_and(|source| source != ValueSource::DefaultValue) {
            continue;
        }
        if let ArgAction::SetTrue = flag.get_action() {
            let on = text_of(&value).and_then(|text| parse_switch(&text).ok());
            let on = on.with_context(|| format!("the setting {key:?} is true or false"))?;
            flags.extend(on.then(|| format!("--{name}")));
            continue;
        }
        // The rack 1.10 is not the rack 1.1.
        let is_literal = (value.is_float() || value.is_integer()) && check_value(flag, as_written).is_ok();
        let value = if is_literal { as_written.into() } else { value };
        let values = value.as_array().map_or(std::slice::from_ref(&value), Vec::as_slice);
        ensure!(
            values.len() == 1 || matches!(flag.get_action(), ArgAction::Append),
            "the setting {key:?} takes one value"
        );
        for value in values {
            let text = text_of(value).with_context(|| format!("the setting {key:?} takes text or a number"))?;
            check_value(flag, &text).with_context(|| format!("the setting {key:?}"))?;
            flags.push(format!("--{name}={text}"));
        }
    }
    Ok(flags)
}

/// The real parse would blame a flag that nobody typed.
fn check_value(flag: &Arg, value: &str) -> anyhow::Result<()> {
    let alone = Arg::new("setting").value_parser(flag.get_value_parser().clone());
    let alone = alone.value_delimiter(flag.get_value_delimiter()).ignore_case(flag.is_ignore_case_set());
    let Err(error) = Command::new("kvkeep").arg(alone).try_get_matches_from(["kvkeep", "--", value]) else {
        return Ok(());
    };
    match (error.source(), error.get(ContextKind::ValidValue).map(ToString::to_string)) {
        (Some(cause), _) => bail!("{cause}"),
        (_, Some(choices)) if !choices.is_empty() => bail!("{value:?} is not one of {choices}"),
        _ => bail!("{value:?} is not a valid value"),
    }
}

fn text_of(value: &Value) -> Option<String> {
    match value {
        Value::String(text) => Some(text.clone()),
        // This way `2e8` is a whole number, where TOML's own form would end in `.0`.
        Value::Float(number) => Some(number.to_string()),
        Value::Integer(_) | Value::Boolean(_) => Some(value.to_string()),
        _ => None,
    }
}
