pub(crate) use kvkeep_host::ParentOnly;
