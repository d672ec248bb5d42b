//! The lines of a cluster file: one for each group of masters.
//!
//! A group is known by the number of its line, from 0. So a line is never taken out or moved. It changes only its addresses,
//! its mark, or its id, for a successor's. A retired group has missed removes and purges, so only a successor can take its place.

use std::{fmt, path::Path, str::FromStr};

use crate::{BadList, ClusterId, MasterList};

/// Every worker is connected to every group, and asks each about every prompt.
pub const MAX_GROUPS: usize = 64;

/// Never empty. If there are several lines, each has an id.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupList(Vec<MasterList>);

impl GroupList {
    pub fn new(lines: Vec<MasterList>) -> Result<Self, BadList> {
        if lines.first().ok_or(BadList::Empty)?.is_retired {
            return Err(BadList::FirstRetired);
        }
        if lines.len() > MAX_GROUPS {
            return Err(BadList::TooManyGroups(lines.len()));
        }
        let list = Self(lines);
        for (group, line) in list.0.iter().enumerate().filter(|_| list.0.len() > 1) {
            let id = line.id.ok_or(BadList::Line(group + 1))?;
            if let Some(earlier) = list.group_of(id).filter(|&it| it != group) {
                return Err(BadList::SameGroup(earlier, group));
            }
        }
        Ok(list)
    }

    /// Parses a cluster file's contents, in which every line must give an id. `None` if it has no line.
    pub fn from_file(text: &str) -> Result<Option<Self>, BadList> {
        let parse =
            |(number, line)| MasterList::from_line(line).ok().filter(|it| it.id.is_some()).ok_or(BadList::Line(number));
        let lines = spoken_lines(text).map(parse).collect::<Result<Vec<_>, _>>()?;
        (!lines.is_empty()).then(|| Self::new(lines)).transpose()
    }

    /// Makes one list of the values of a flag that is repeated. Several values are parts of one group's line.
    pub fn join(parts: &[Self]) -> Result<Self, BadList> {
        match parts {
            [whole] => Ok(whole.clone()),
            _ => MasterList::join(parts.iter().map(Self::only).collect::<Result<Vec<_>, _>>()?).map(Self::from),
        }
    }

    /// Records which file the lines were read from.
    pub fn in_file(self, path: &Path) -> Self {
        Self(self.0.into_iter().map(|line| MasterList { file: Some(path.to_owned()), ..line }).collect())
    }

    /// The same lines as a fixed list.
    pub fn without_file(self) -> Self {
        Self(self.0.into_iter().map(|line| MasterList { file: None, ..line }).collect())
    }

    pub fn file(&self) -> Option<&Path> {
        self.first().file.as_deref()
    }

    pub fn lines(&self) -> &[MasterList] {
        &self.0
    }

    pub fn first(&self) -> &MasterList {
        &self.0[0]
    }

    /// It has no id and no address if the list does not reach that far.
    pub fn line(&self, group: usize) -> MasterList {
        let unwritten = || MasterList { file: self.first().file.clone(), ..MasterList::default() };
        self.0.get(group).cloned().unwrap_or_else(unwritten)
    }

    /// With this group's line replaced, or added after the last.
    pub fn with_line(&self, group: usize, line: MasterList) -> Result<Self, BadList> {
        let mut lines = self.0.clone();
        match lines.get_mut(group) {
            Some(old) => *old = MasterList { file: old.file.take(), ..line },
            None if group == self.0.len() => lines.push(MasterList { file: self.first().file.clone(), ..line }),
            None => return Err(BadList::NoGroup(self.0.len())),
        }
        Self::new(lines)
    }

    /// Fails if there are several.
    pub fn only(&self) -> Result<&MasterList, BadList> {
        if self.0.len() == 1 { Ok(self.first()) } else { Err(BadList::Groups(self.0.len())) }
    }

    /// The group that is this cluster, or its predecessor or successor.
    pub fn group_of(&self, id: ClusterId) -> Option<usize> {
        self.0.iter().position(|line| line.id.is_some_and(|it| it.is_related_to(id)))
    }

    /// Fails unless this can be a later version of the same file. Whether a line's new id may be used is for that
    /// group's [`Binding`](crate::binding::Binding) to say.
    pub fn check_follows(&self, earlier: &Self) -> Result<(), BadList> {
        for (group, was) in earlier.0.iter().enumerate() {
            let Some(old) = was.id else { continue };
            if let Some(moved) = self.group_of(old).filter(|&it| it != group) {
                return Err(BadList::GroupMoved(group, moved));
            }
            match self.0.get(group) {
                None if !was.is_pending => return Err(BadList::GroupGone(group)),
                Some(now)
                    if was.is_retired && !now.id.is_some_and(|id| id.succeeds(old) || now.is_retired && id == old) =>
                {
                    return Err(BadList::GroupReturned(group));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// The contents of its cluster file.
    pub fn to_text(&self) -> String {
        self.clone().without_file().0.iter().map(|line| format!("{line}\n")).collect()
    }
}

/// The lines that say something, each with its number. A `;` parts lines too, and a `#` begins a line of comment.
fn spoken_lines(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let numbered = (1..).zip(text.trim_start_matches('\u{feff}').lines());
    let spoken = numbered.filter(|(_, line)| !line.trim_start().starts_with('#'));
    let parts = spoken.flat_map(|(number, line)| line.split(';').map(move |part| (number, part.trim())));
    parts.filter(|(_, part)| !part.is_empty())
}

impl Default for GroupList {
    fn default() -> Self {
        MasterList::default().into()
    }
}

impl From<MasterList> for GroupList {
    fn from(line: MasterList) -> Self {
        Self(vec![line])
    }
}

/// A list of masters, a cluster file's lines, or its absolute path.
impl FromStr for GroupList {
    type Err = BadList;

    fn from_str(text: &str) -> Result<Self, BadList> {
        if text.trim_start().starts_with('/') {
            return Ok(Self::default().in_file(text.trim().as_ref()));
        }
        // A long list may be wrapped after its commas.
        let text = Vec::from_iter(text.split(',').map(str::trim)).join(",");
        Self::new(spoken_lines(&text).map(|(_, line)| MasterList::from_line(line)).collect::<Result<_, _>>()?)
    }
}

/// As it was given: the path of its file, or else its lines, joined by `;`.
impl fmt::Display for GroupList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.file() {
            Some(path) => path.display().fmt(f),
            None => f.write_str(&self.to_text().trim_end().replace('\n', ";")),
        }
    }
}
