package e2e

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func skipWithoutPrograms(t *testing.T, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip(err)
		}
	}
}

func runProgram(t *testing.T, command *exec.Cmd) string {
	t.Helper()
	var errorOutput strings.Builder
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.NoError(t, err, "%v: %s%s", command.Args, output, &errorOutput)
	return string(output)
}

func TestImageIsReproducibleAndUnpacks(t *testing.T) {
	t.Parallel()
	skipWithoutPrograms(t, "skopeo", "umoci")
	directory := t.TempDir()
	amd64, arm64 := writeFile(t, "amd64", "first binary"), writeFile(t, "arm64", "second binary")
	var images [2][]byte
	for index := range images {
		runProgram(t, exec.Command("../../scripts/build-image.sh", directory+"/image.tar", "v1.2.3", "1700000000", "amd64="+amd64, "arm64="+arm64))
		images[index], _ = os.ReadFile(directory + "/image.tar")
	}
	assert.Equal(t, images[0], images[1])

	runProgram(t, exec.Command("skopeo", "--insecure-policy", "--override-arch", "arm64", "copy", "oci-archive:"+directory+"/image.tar:v1.2.3", "oci:"+directory+"/layout:arm"))
	runProgram(t, exec.Command("umoci", "unpack", "--rootless", "--image", directory+"/layout:arm", directory+"/bundle"))
	content, err := os.ReadFile(directory + "/bundle/rootfs/usr/local/bin/ampgrant")
	require.NoError(t, err)
	assert.Equal(t, "second binary", string(content))
	assert.Contains(t, runProgram(t, exec.Command("skopeo", "inspect", "--config", "oci:"+directory+"/layout:arm")), `"User": "65532:65532"`)
}

// kubernetesCluster has a real API server, controller manager and scheduler. In place of a kubelet,
// it runs each pod's commands as processes, with loopback addresses and with directories as volumes.
type kubernetesCluster struct {
	t                  *testing.T
	directory, apiPort string
	// subnet is the start of the pods' addresses.
	subnet      string
	environment []string
}

type kubernetesContainer struct {
	Args         []string
	VolumeMounts []struct{ Name, MountPath string }
}

type kubernetesPod struct {
	Metadata struct{ Name string }
	Spec     struct {
		NodeName, ServiceAccountName string
		InitContainers, Containers   []kubernetesContainer
		Volumes                      []struct {
			Name      string
			EmptyDir  *struct{}
			Secret    struct{ SecretName string }
			Projected struct {
				Sources []struct {
					Secret struct {
						Name     string
						Optional bool
						Items    []struct{ Key, Path string }
					}
				}
			}
		}
	}
}

func (k *kubernetesCluster) newCommand(commandLine string) *exec.Cmd {
	command := exec.Command("sh", "-c", "exec "+commandLine)
	command.Env = k.environment
	return command
}

func (k *kubernetesCluster) runCommand(commandLine string) string {
	k.t.Helper()
	return runProgram(k.t, k.newCommand(commandLine))
}

func (k *kubernetesCluster) waitForOutput(commandLine, pattern string) {
	k.t.Helper()
	waitUntil(k.t, func() error {
		if output, _ := k.newCommand(commandLine).CombinedOutput(); !regexp.MustCompile(pattern).Match(output) {
			return fmt.Errorf("%s does not match %q:\n%s", commandLine, pattern, output)
		}
		return nil
	})
}

func startKubernetes(t *testing.T) *kubernetesCluster {
	directory, etcdURL, peerURL := t.TempDir(), "http://127.0.0.1:"+findFreePort(t), "http://127.0.0.1:"+findFreePort(t)
	k := &kubernetesCluster{t: t, directory: directory, apiPort: findFreePort(t), subnet: fmt.Sprintf("127.%d.%d.", 100+rand.N(100), rand.N(256))}
	k.environment = append(os.Environ(), "DIR="+directory, "KUBECONFIG="+directory+"/kubeconfig", "HOME="+directory, "PATH="+directory+":"+os.Getenv("PATH"),
		"KUBERNETES_SERVICE_HOST=127.0.0.1", "KUBERNETES_SERVICE_PORT="+k.apiPort)
	// The stores' first data must have addresses that resolve here.
	shim := fmt.Sprintf("#!/bin/sh\nexec %s $(echo \"$@\" | sed -E 's/amp-store-([0-9])[.]amp-store[.]power[.]svc/%s1\\1/g')\n", binary, k.subnet)
	require.NoError(t, os.WriteFile(directory+"/ampgrant", []byte(shim), 0o700))
	require.NoError(t, os.WriteFile(directory+"/tokens.csv", []byte("secret,admin,admin,system:masters\n"), 0o600))
	k.runCommand("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1,IP:" + k.subnet + "41 -keyout $DIR/tls.key -out $DIR/tls.crt")
	k.runCommand("kubectl config set-cluster test --certificate-authority $DIR/tls.crt --server https://127.0.0.1:" + k.apiPort)
	k.runCommand("kubectl config set-credentials admin --token secret")
	k.runCommand("kubectl config set-context test --cluster test --user admin --namespace power")
	k.runCommand("kubectl config use-context test")
	startInBackground(t, k.newCommand(fmt.Sprintf("etcd --data-dir $DIR/etcd --listen-client-urls %[1]s --advertise-client-urls %[1]s --listen-peer-urls %[2]s", etcdURL, peerURL)))
	startInBackground(t, k.newCommand("kube-apiserver --etcd-servers "+etcdURL+" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port "+k.apiPort+
		" --endpoint-reconciler-type none --tls-cert-file $DIR/tls.crt --tls-private-key-file $DIR/tls.key --token-auth-file $DIR/tokens.csv --authorization-mode RBAC"+
		" --service-account-issuer test --service-account-key-file $DIR/tls.crt --service-account-signing-key-file $DIR/tls.key"+
		" --service-cluster-ip-range 10.96.0.0/24 --disable-admission-plugins TaintNodesByCondition"))
	k.waitForOutput("kubectl get --raw /readyz", "^ok")
	startInBackground(t, k.newCommand("kube-controller-manager --kubeconfig $KUBECONFIG --secure-port 0 --leader-elect=false"+
		" --controllers statefulset,serviceaccount,persistentvolume-binder,disruption"))
	startInBackground(t, k.newCommand("kube-scheduler --kubeconfig $KUBECONFIG --secure-port 0 --leader-elect=false"))

	manifest := "---\n{apiVersion: v1, kind: Namespace, metadata: {name: power, labels: {pod-security.kubernetes.io/enforce: restricted}}}\n"
	for _, zone := range []string{"a", "b", "c", "other"} {
		for number := range 5 {
			manifest += fmt.Sprintf("---\n{apiVersion: v1, kind: Node, metadata: {name: %[1]s-%[2]d, labels: {topology.kubernetes.io/zone: %[1]s, kubernetes.io/hostname: %[1]s-%[2]d}},"+
				" status: {allocatable: {cpu: 16, memory: 32Gi, pods: 10}}}\n---\n{apiVersion: v1, kind: PersistentVolume, metadata: {name: %[1]s-%[2]d},"+
				" spec: {capacity: {storage: 32Gi}, accessModes: [ReadWriteOnce], hostPath: {path: /unused}}}\n", zone, number)
		}
	}
	k.runCommand("kubectl create -f " + writeFile(t, "cluster.yaml", manifest))
	return k
}

func (k *kubernetesCluster) readSecret(name string) map[string][]byte {
	var secret struct{ Data map[string][]byte }
	require.NoError(k.t, json.Unmarshal([]byte(k.runCommand("kubectl get secret -o json "+name)), &secret))
	return secret.Data
}

// writeVolumes returns the directory of each volume. Only that of the volume claim outlasts the pod.
func (k *kubernetesCluster) writeVolumes(pod *kubernetesPod) map[string]string {
	directories := map[string]string{}
	for _, volume := range pod.Spec.Volumes {
		directory, files := filepath.Join(k.directory, pod.Metadata.Name, volume.Name), map[string][]byte{}
		switch {
		case volume.EmptyDir != nil:
			directory, _ = os.MkdirTemp("/dev/shm", "ampgrant-pod-")
			k.t.Cleanup(func() { assert.NoError(k.t, os.RemoveAll(directory)) })
		case volume.Secret.SecretName != "":
			files = k.readSecret(volume.Secret.SecretName)
		case strings.HasPrefix(volume.Name, "kube-api-access"):
			files["token"], files["namespace"] = []byte(strings.TrimSpace(k.runCommand("kubectl create token "+pod.Spec.ServiceAccountName))), []byte("power")
			files["ca.crt"], _ = os.ReadFile(k.directory + "/tls.crt")
		}
		for _, source := range volume.Projected.Sources {
			// The optional source has the files of a rotation, which this cluster lacks.
			if !source.Secret.Optional && (source.Secret.Name == pod.Metadata.Name || source.Secret.Name+"-0" == pod.Metadata.Name) {
				data := k.readSecret(source.Secret.Name)
				require.Len(k.t, source.Secret.Items, len(data), "the chart lists each file of the credentials")
				for _, item := range source.Secret.Items {
					files[item.Path] = data[item.Key]
				}
			}
		}
		require.NoError(k.t, os.MkdirAll(directory, 0o700))
		for path, content := range files {
			require.NoError(k.t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o700))
			require.NoError(k.t, os.WriteFile(filepath.Join(directory, path), content, 0o640))
		}
		directories[volume.Name] = directory
	}
	return directories
}

// startPod returns the output of its init container.
func (k *kubernetesCluster) startPod(pod *kubernetesPod) (program *backgroundProgram, initOutput string) {
	name := regexp.MustCompile(`amp-(\w+)-(\d)`).FindStringSubmatch(pod.Metadata.Name)
	address := k.subnet + map[string]string{"store": "1", "controller": "2", "gateway": "3", "api": "4"}[name[1]] + name[2]
	directories := k.writeVolumes(pod)
	newCommand := func(container kubernetesContainer) *exec.Cmd {
		replacements, line := []string{"$(POD_NAME)", pod.Metadata.Name, "$(POD_IP)", address, "listen=:", "listen=" + address + ":"}, strings.Join(container.Args, " ")
		for _, mount := range container.VolumeMounts {
			if replacements = append(replacements, mount.MountPath, directories[mount.Name]); container.Args[0] == "init" && strings.HasSuffix(mount.MountPath, "serviceaccount") {
				line += " --service-account-dir " + mount.MountPath
			}
		}
		return k.newCommand("ampgrant " + strings.NewReplacer(replacements...).Replace(line))
	}
	for _, container := range pod.Spec.InitContainers {
		initOutput += runProgram(k.t, newCommand(container))
	}
	return startInBackground(k.t, newCommand(pod.Spec.Containers[0])), initOutput
}

func TestHelmChartRunsThreeZonesAndBootstrapsOnce(t *testing.T) {
	t.Parallel()
	skipWithoutPrograms(t, "etcd", "kube-apiserver", "kube-controller-manager", "kube-scheduler", "kubectl", "helm", "openssl")
	k := startKubernetes(t)
	k.runCommand("../../deploy/helm/create-cluster.sh amp power $DIR/cluster")
	k.runCommand("kubectl create secret tls amp-https --cert $DIR/tls.crt --key $DIR/tls.key")
	k.runCommand("helm install amp ../../deploy/helm/ampgrant --set 'image=registry.example.com/ampgrant:v1,zones={a,b,c},gateway.ocpp=true'")
	k.waitForOutput(`kubectl get pods -o 'jsonpath={range .items[*]}{.spec.nodeName} {end}'`, `^([abc]-\d ){16}$`)
	var pods struct{ Items []*kubernetesPod }
	require.NoError(t, json.Unmarshal([]byte(k.runCommand("kubectl get pods -o json")), &pods))

	countsByZone, stores, programs := map[string]map[string]int{}, []*kubernetesPod{}, map[*kubernetesPod]*backgroundProgram{}
	for _, pod := range pods.Items {
		role, zone := pod.Spec.Containers[0].Args[0], pod.Spec.NodeName[:1]
		if countsByZone[role] == nil {
			countsByZone[role] = map[string]int{}
		}
		countsByZone[role][zone]++
		program, output := k.startPod(pod)
		switch programs[pod] = program; role {
		case "store":
			assert.Contains(t, output, "is installed")
			assert.LessOrEqual(t, countsByZone[role][zone], 2)
			stores = append(stores, pod)
		case "gateway":
			assert.Contains(t, pod.Spec.Containers[0].Args, "--failure-domain="+zone)
		}
	}
	for role, zoneCount := range map[string]int{"store": 3, "controller": 3, "gateway": 3, "api": 2} {
		assert.Len(t, countsByZone[role], zoneCount, role)
	}
	assert.NotContains(t, k.runCommand("kubectl get secrets"), "first-data")
	k.waitForOutput("kubectl auth can-i get secret/amp-api-1 --as system:serviceaccount:power:amp-store", "^no")

	connection := " --api-url https://" + k.subnet + "41:7400 --ca-file $DIR/tls.crt --token-file $DIR/cluster/tokens/admin.token"
	fleet := writeFile(t, "fleet.yaml", "depots: [{id: north, circuits: [{id: main, rating_amps: 64}]}]")
	k.waitForOutput("ampgrant topology apply -f "+fleet+connection, "Saved|No changes")
	k.waitForOutput("ampgrant status north"+connection, `main +.*64 A`)

	// One pod is replaced, and another loses its volume too.
	for index, expected := range []string{"is kept", "will rejoin"} {
		if programs[stores[index]].stop(); index == 1 {
			require.NoError(t, os.RemoveAll(filepath.Join(k.directory, stores[index].Metadata.Name)))
		}
		_, output := k.startPod(stores[index])
		assert.Contains(t, output, expected)
		k.waitForOutput(fmt.Sprintf("curl -s -o /dev/null -w %%{http_code} http://%s1%d:7411/readyz", k.subnet, index+1), "200")
	}
	k.waitForOutput("../../deploy/helm/create-cluster.sh amp power $DIR/second", "has the cluster amp already")
	k.runCommand("helm upgrade amp ../../deploy/helm/ampgrant --reuse-values --set image=registry.example.com/ampgrant:v2")
	assert.NotContains(t, k.runCommand("kubectl get secrets"), "first-data")
}
