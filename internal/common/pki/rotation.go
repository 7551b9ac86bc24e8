package pki

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// RotationStep is a step of the replacement of all CAs. Nodes whose credentials are
// from consecutive steps accept each other, so each step can be installed gradually.
type RotationStep string

// The steps, in order.
const (
	// StepTrust creates new CAs, which are trusted but sign nothing.
	StepTrust RotationStep = "trust"
	// StepIssue signs with the new CAs. Gateways still show chargers the old ones.
	StepIssue RotationStep = "issue"
	// StepFinish drops the old CAs. An authority that was never rotated is at this step.
	StepFinish RotationStep = "finish"
)

var nextSteps = map[RotationStep]RotationStep{StepFinish: StepTrust, StepTrust: StepIssue, StepIssue: StepFinish}

const (
	rotationFile          = "rotation.json"
	rotationFormatVersion = 1
	// generationsFormatVersion keeps an earlier build from issuing gateway certificates that chargers refuse.
	generationsFormatVersion = 2
)

// rotationState is the content of rotationFile, whose replacement commits a step.
type rotationState struct {
	FormatVersion int          `json:"format_version"`
	Generation    int          `json:"generation"`
	Step          RotationStep `json:"step"`
	// GatewayGenerations outlasts a rotation, as it does in the chargers.
	GatewayGenerations charger.Generations `json:"gateway_generations,omitempty"`
}

var initialRotationState = rotationState{FormatVersion: rotationFormatVersion, Generation: 1, Step: StepFinish}

// Rotate advances to step. Repeating the current step changes nothing, so that an
// interrupted command can be run again.
func (a *Authority) Rotate(step RotationStep) error {
	if step == a.rotation.Step {
		return nil
	}
	if expected := nextSteps[a.rotation.Step]; step != expected {
		return fmt.Errorf("the next step of the rotation is %q, not %q", expected, step)
	}
	a.rotation.Step = step
	switch step {
	case StepTrust:
		next, err := newCASet()
		if err != nil {
			return err
		}
		a.rotation.Generation++
		a.previous, a.latest = a.latest, next
		return a.PrepareGatewayRenewal()
	case StepFinish:
		a.previous = nil
	}
	return nil
}

// getGenerationPath keeps the first generation where the first release put it.
func getGenerationPath(directory string, generation int) string {
	if generation == 1 {
		return directory
	}
	return filepath.Join(directory, fmt.Sprintf("generation-%d", generation))
}

// LoadAuthority reads the authority that Save wrote.
func LoadAuthority(directory string) (*Authority, error) {
	a := &Authority{}
	if err := a.read(directory); err != nil {
		return nil, fmt.Errorf("load authority from %q: %w", directory, err)
	}
	return a, nil
}

func (a *Authority) read(directory string) (err error) {
	if a.rotation, err = readRotationState(directory); err != nil {
		return err
	}
	if a.latest, err = readCASet(getGenerationPath(directory, a.rotation.Generation)); err != nil {
		return err
	}
	if a.rotation.Step != StepFinish {
		if a.previous, err = readCASet(getGenerationPath(directory, a.rotation.Generation-1)); err != nil {
			return err
		}
	}
	return parseDirectory(directory, func(parser *fileParser) { a.ticketSecret = parser.parseTicketSecret() })
}

func readRotationState(directory string) (state rotationState, err error) {
	content, err := os.ReadFile(filepath.Join(directory, rotationFile))
	if errors.Is(err, fs.ErrNotExist) {
		return initialRotationState, nil
	}
	if err != nil {
		return state, err
	}
	if err := json.Unmarshal(content, &state); err != nil {
		return state, fmt.Errorf("%s: %w", rotationFile, err)
	}
	if state.FormatVersion != rotationFormatVersion && state.FormatVersion != generationsFormatVersion {
		return state, fmt.Errorf("%s has format version %d; this build reads versions 1 to %d", rotationFile, state.FormatVersion, generationsFormatVersion)
	}
	return state, nil
}

func readCASet(directory string) (*caSet, error) {
	var set caSet
	return &set, parseDirectory(directory, func(parser *fileParser) {
		set.node, set.charger = parser.parseKeyPair(nodeCAFile), parser.parseKeyPair(chargerCAFile)
		set.gateway, set.chargerP256 = parser.parseOptionalKeyPair(gatewayCAFile), parser.parseOptionalKeyPair(chargerP256CAFile)
	})
}

func (s *caSet) buildFiles() fileSet {
	files := fileSet{}
	files.addKeyPair(nodeCAFile, s.node)
	files.addKeyPair(chargerCAFile, s.charger)
	files.addKeyPair(gatewayCAFile, s.gateway)
	files.addKeyPair(chargerP256CAFile, s.chargerP256)
	return files
}

// Save writes a new authority to directory. It overwrites no file.
func (a *Authority) Save(directory string) error {
	files := a.latest.buildFiles()
	files.addTicketSecret(a.ticketSecret)
	return files.create(directory)
}

// Update writes the changes of an authority to the directory from which it was loaded.
// It deletes no CA's key.
func (a *Authority) Update(directory string) error {
	sets := a.listTrustedSets()
	for index, set := range sets {
		if err := writeKeysFirst(getGenerationPath(directory, a.rotation.Generation-len(sets)+1+index), set.buildFiles()); err != nil {
			return err
		}
	}
	files := fileSet{}
	files.addTicketSecret(a.ticketSecret)
	var err error
	if files[rotationFile], err = json.Marshal(a.rotation); err != nil {
		return err
	}
	return writeKeysFirst(directory, files)
}

// writeKeysFirst replaces files in descending order of their names. An interruption
// then leaves no certificate without its key, which could not be loaded.
func writeKeysFirst(directory string, files fileSet) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	for _, name := range slices.Backward(slices.Sorted(maps.Keys(files))) {
		if err := renameio.WriteFile(filepath.Join(directory, name), files[name], 0o600); err != nil {
			return err
		}
	}
	return nil
}
