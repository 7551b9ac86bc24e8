package cli

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
)

// This file has the directories and the result of a run of bench or chaos.

// withRunDirectory sets the directories that the user left empty to temporary
// ones, which it keeps if run fails.
func withRunDirectory(command *cobra.Command, dataDirectory, historyDirectory *string, run func() error) error {
	if err := errors.Join(checkDirectoryIsEmpty("--data-dir", *dataDirectory), checkDirectoryIsEmpty("--history-dir", *historyDirectory)); err != nil {
		return err
	}
	temporaryDirectory, err := os.MkdirTemp("", "ampgrant-"+command.Name()+"-")
	if err != nil {
		return err
	}
	*dataDirectory = cmp.Or(*dataDirectory, filepath.Join(temporaryDirectory, "cluster"))
	*historyDirectory = cmp.Or(*historyDirectory, filepath.Join(temporaryDirectory, "history"))
	err = run()
	if entries, _ := os.ReadDir(temporaryDirectory); err != nil && len(entries) > 0 && command.Context().Err() == nil {
		return fmt.Errorf("%w\nthe logs are in %s and the history is in %s", err, *dataDirectory, *historyDirectory)
	}
	return errors.Join(err, os.RemoveAll(temporaryDirectory))
}

func checkDirectoryIsEmpty(flagName, directory string) error {
	if entries, _ := os.ReadDir(directory); len(entries) > 0 {
		return fmt.Errorf("%s %q is not empty", flagName, directory)
	}
	return nil
}

type runResult interface {
	Format() string
	CheckValidity() error
}

// printRunResult prints an invalid result too, and then returns the reason.
func printRunResult(command *cobra.Command, result runResult, isJSON bool) error {
	var err error
	if isJSON {
		err = json.NewEncoder(command.OutOrStdout()).Encode(result)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), result.Format())
	}
	return errors.Join(err, result.CheckValidity())
}
