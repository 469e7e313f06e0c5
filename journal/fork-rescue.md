# Fork rescue
